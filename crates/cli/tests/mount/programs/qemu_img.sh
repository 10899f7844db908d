run_workload() {
    generate_file "$LOCAL/source.raw" $((32768 * SCALE))
    truncate --size 1G "$LOCAL/source.raw"
    qemu-img create -q -f qcow2 empty.qcow2 60G
    run_during_fault qemu-img convert -t none -f raw -O qcow2 "$LOCAL/source.raw" disk.qcow2
    qemu-img convert -T none -f qcow2 -O raw disk.qcow2 disk.raw
}

verify_result() {
    qemu-img check empty.qcow2
    qemu-img check disk.qcow2
    qemu-img compare -f raw -F qcow2 "$LOCAL/source.raw" disk.qcow2
    qemu-img compare -f raw -F raw "$LOCAL/source.raw" disk.raw
}

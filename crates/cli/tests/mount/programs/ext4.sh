run_workload() {
    generate_tree "$LOCAL/tree" $((200 * SCALE))
    truncate --size $((128 * SCALE))M disk.img
    run_during_fault mkfs.ext4 -q -d "$LOCAL/tree" disk.img
    e2fsck -f -p disk.img
}

verify_result() {
    e2fsck -f -n disk.img
    mkdir "$LOCAL/dump"
    debugfs -R "rdump / $LOCAL/dump" disk.img
    diff -r --exclude lost+found "$LOCAL/tree" "$LOCAL/dump"
}

run_workload() {
    generate_tree "$LOCAL/tree" $((50 * SCALE))
    tar -C "$LOCAL" -cf "$LOCAL/source.tar" tree
    run_during_fault tar -xf "$LOCAL/source.tar"
    tar -cf copy.tar tree
}

verify_result() {
    tar --compare -f "$LOCAL/source.tar"
    tar -C "$LOCAL" --compare -f copy.tar
}

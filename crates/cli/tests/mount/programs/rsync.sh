run_workload() {
    generate_tree "$LOCAL/tree" $((30 * SCALE))
    generate_file "$LOCAL/tree/scene" $((16384 * SCALE))
    run_during_fault rsync -a --inplace "$LOCAL/tree" .
    for block in 3 700 2900; do
        dd if=/dev/urandom of="$LOCAL/tree/scene" bs=5000 seek=$block count=2 conv=notrunc status=none
    done
    rm -r "$LOCAL/tree/directory 3"
    rsync -a --inplace --no-whole-file --ignore-times --delete "$LOCAL/tree" .
}

verify_result() {
    test -z "$(rsync -a --checksum --delete --dry-run --itemize-changes "$LOCAL/tree" .)"
    diff -r "$LOCAL/tree" tree
}

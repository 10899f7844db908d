# The cases that need special files, hard links or the link counts of directories.
unsupported_cases=(
    -e '::(fifo|block|char|socket) ' -e '^(mkfifo|mknod|link)::'
    -e '^open::(fifo_nonblock_wronly|socket_error) '
    -e '^unlink::(update_ctime_success|unchanged_ctime_failed)::regular '
    -e '^rename::(preserve_metadata::regular|to_multiply_linked::regular|updates_link_parent) '
)
selected_cases=(::)
((SCALE > 1)) || selected_cases=(::regular ::symlink mkdir:: rename::preserve utimensat::)

run_cases() {
    # Its exit code counts the unsupported cases, so the report decides.
    pjdfstest -c "$SCRIPTS/pjdfstest.toml" -p "$PWD" "${selected_cases[@]}" >"$LOCAL/report" || true
}

run_workload() {
    run_during_fault run_cases
    grep -E '^Summary: .* [1-9][0-9]* passed' "$LOCAL/report"
    ! grep ' FAILED$' "$LOCAL/report" | grep -vE "${unsupported_cases[@]}"
}

# Every case removes its own directory.
verify_result() {
    test -z "$(ls -A)"
}

# It needs root. The configuration lists the cases that must fail.
run_workload() {
    run_during_fault pjdfstest -c "$SCRIPTS/pjdfstest.toml" -p "$PWD"
}

# Every case removes its own directory.
verify_result() {
    test -z "$(ls -A)"
}

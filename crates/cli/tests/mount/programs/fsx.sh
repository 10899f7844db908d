# A long run is 16 instances of 62,500 operations: one million.
operation_count=$((SCALE > 1 ? 62500 : 2000))

run_instances() {
    seq "$SCALE" | xargs -P "$SCALE" -I{} \
        fsx -f "$SCRIPTS/fsx.toml" -N "$operation_count" -S {} -P "$LOCAL" file-{}
}

run_workload() {
    run_during_fault run_instances
    sha256sum file-* >"$LOCAL/checksums"
}

verify_result() {
    sha256sum --quiet --check "$LOCAL/checksums"
}

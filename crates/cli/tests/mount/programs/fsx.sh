# A long run is 40 instances of 25,000 operations: one million.
instance_count=$((SCALE > 1 ? 40 : 2))
operation_count=$((SCALE > 1 ? 25000 : 1000))

run_instances() {
    seq "$instance_count" | xargs -P "$instance_count" -I{} \
        fsx -f "$SCRIPTS/fsx.toml" -N "$operation_count" -S {} -P "$LOCAL" file-{}
}

run_workload() {
    run_during_fault run_instances
    sha256sum file-* >"$LOCAL/checksums"
}

verify_result() {
    sha256sum --quiet --check "$LOCAL/checksums"
}

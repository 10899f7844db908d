transaction_count=$((30 * SCALE))

insert_rows() {
    {
        echo ".timeout 600000"
        for _ in $(seq "$transaction_count"); do
            echo "INSERT INTO takes SELECT randomblob(3000) FROM generate_series(1, 10);"
        done
    } | sqlite3 -bail "$1.db"
}

# Two processes write to each database, so they must share its locks and its buffered data.
run_writers() {
    local pids=()
    for mode in delete delete wal wal; do
        insert_rows "$mode" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid"; done
}

run_workload() {
    for mode in delete wal; do
        sqlite3 "$mode.db" "PRAGMA journal_mode = $mode; CREATE TABLE takes (data BLOB);
            CREATE INDEX by_prefix ON takes (substr(data, 1, 8));"
    done
    run_during_fault run_writers
    for mode in delete wal; do
        sqlite3 "$mode.db" "DELETE FROM takes WHERE rowid % 2 = 0; VACUUM;"
    done
}

verify_result() {
    for mode in delete wal; do
        test "$(sqlite3 "$mode.db" "PRAGMA integrity_check")" = ok
        test "$(sqlite3 "$mode.db" "SELECT count(*) FROM takes")" = $((10 * transaction_count))
    done
}

# LOCAL is a directory outside the mount. SCALE is 1, or 16 in a long run.
PATH=$PATH:/usr/sbin:/sbin

# Runs a command during which the test may kill racks. It returns only after the kill, so at least
# the steps that follow run without those racks.
run_during_fault() {
    (sleep 0.2; touch "$LOCAL/middle") &
    "$@"
    until [ -e "$LOCAL/resume" ]; do sleep 0.05; done
}

# generate_file PATH KIBIBYTES
generate_file() {
    head -c "$2K" /dev/urandom >"$1"
}

# generate_tree DIRECTORY FILE_COUNT
generate_tree() {
    for index in $(seq "$2"); do
        mkdir -p "$1/directory $((index % 5))"
        generate_file "$1/directory $((index % 5))/file $index" $((index * 37 % 200))
    done
    chmod 750 "$1/directory 1/file 1"
    ln -s "directory 1/file 1" "$1/link"
}

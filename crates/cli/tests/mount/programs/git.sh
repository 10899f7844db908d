export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1
export GIT_AUTHOR_NAME=Test GIT_AUTHOR_EMAIL=test@example.com
export GIT_COMMITTER_NAME=Test GIT_COMMITTER_EMAIL=test@example.com

run_workload() {
    generate_tree "$LOCAL/tree" $((12 * SCALE))
    git init -q -b main --template= repository
    cd repository
    cp -a "$LOCAL/tree" .
    run_during_fault git add .
    git commit -q -m "Add the tree"
    git switch -q -c branch
    git mv "tree/directory 2" moved
    git commit -q -m "Move a directory"
    git switch -q main
    git gc -q
    git clone -q --template= . ../clone
}

verify_result() {
    for repository in repository clone; do
        git -C "$repository" fsck --strict --full
        test -z "$(git -C "$repository" status --porcelain)"
        diff -r "$LOCAL/tree" "$repository/tree"
    done
}

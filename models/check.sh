#!/usr/bin/env bash
# Checks ingest.pml exhaustively, and requires a counterexample for each planted bug. See README.md.
# Usage: models/check.sh [--quick]
set -euo pipefail

model=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)/ingest.pml
[[ $# == 0 || $* == --quick ]] || { echo "usage: $0 [--quick]" >&2; exit 2; }
for program in spin gcc; do
    command -v $program >/dev/null || { echo "error: '$program' is not on PATH" >&2; exit 1; }
done

# The columns: nodes, members of the first set, epochs, terms, segments, faults, planted bug.
quick_cases='
3 2 2 2 1 1 none
3 2 2 3 0 1 none
3 3 1 2 0 2 none
3 3 2 2 0 1 none
3 3 1 2 1 2 MAJORITY_VOUCHES
3 3 1 2 1 1 COMMIT_WITHOUT_ONE_MEMBER
2 2 1 2 1 1 ACKNOWLEDGE_BEFORE_SYNC
2 2 1 2 0 1 TRUST_AFTER_RESTART
3 2 2 3 1 1 NO_EPOCH_CONFIRMATION'
further_cases='
3 3 1 3 0 2 none
3 2 2 3 0 2 none
3 2 3 3 0 1 none
3 2 2 3 1 1 none
3 3 1 2 1 2 none
4 3 2 2 0 1 none
3 3 1 3 0 2 NO_TERM_CONFIRMATION
3 3 1 3 0 2 SAME_TERM_AFTER_RESTART
3 2 2 3 0 1 IGNORE_PREDECESSORS
3 2 2 3 1 1 SURVEY_MEMBERS_ONLY'

check_case() {
    local label="nodes=$1 members=$2 epochs=$3 terms=$4 segments=$5 faults=$6 bug=$7"
    cd "$(mktemp -d "$work_directory/case.XXXXXX")"
    cp "$model" .
    {
        spin -DNODE_COUNT="$1" -DSET_SIZE="$2" -DEPOCH_COUNT="$3" -DTERM_COUNT="$4" -DSEGMENT_COUNT="$5" \
            -DFAULT_COUNT="$6" -DBUG_"$7" -a ingest.pml &&
            gcc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=4096 -o pan pan.c &&
            ./pan -n -w24
    } >output 2>&1
    if [[ $7 == none ]] && grep -q 'errors: 0$' output && ! grep -qE 'not completed|depth too small|MEMLIM' output; then
        echo "holds    $label: $(awk '/states, stored/ { print $1 }' output) states"
    elif [[ $7 != none ]] && grep -q 'assertion violated.*committed_log' output; then
        echo "rejected $label"
    else
        echo "FAILED   $label"
        tail -n 30 output
        return 1
    fi
}

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export -f check_case
export model work_directory
core_count=$(getconf _NPROCESSORS_ONLN)
{ [[ $# == 1 ]] || echo "$further_cases"; echo "$quick_cases"; } |
    xargs -n 7 -P $((core_count < 4 ? core_count : 4)) bash -c 'check_case "$@"' check_case

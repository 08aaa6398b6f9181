#!/usr/bin/env bash
# Checks the Spin models exhaustively, and requires a counterexample for each planted bug. See README.md.
# Usage: models/check.sh [--quick]
set -euo pipefail

model_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
[[ $# == 0 || $* == --quick ]] || { echo "usage: $0 [--quick]" >&2; exit 2; }
for program in spin gcc; do
    command -v $program >/dev/null || { echo "error: '$program' is not on PATH" >&2; exit 1; }
done

# The columns: the model, its bounds in the order of check_case, and the planted bug.
quick_cases='
ingest 3 2 2 2 1 1 0 none
ingest 3 2 2 3 0 1 0 none
ingest 3 3 1 2 0 2 0 none
ingest 3 3 2 2 0 1 0 none
ingest 3 2 2 2 1 1 1 none
ingest 3 3 1 2 0 1 1 none
ingest 2 2 1 2 0 1 1 FOUNDER_AFTER_RESTART
ingest 3 3 1 2 1 2 0 MAJORITY_VOUCHES
ingest 3 3 1 2 1 1 0 COMMIT_WITHOUT_ONE_MEMBER
ingest 2 2 1 2 1 1 0 ACKNOWLEDGE_BEFORE_SYNC
ingest 2 2 1 2 0 1 0 TRUST_AFTER_RESTART
ingest 3 2 2 3 1 1 0 NO_EPOCH_CONFIRMATION
catalog 3 3 3 2 3 1 none
catalog 3 3 1 2 2 1 TIMEOUT
catalog 3 3 1 2 2 1 NO_LOG_FLOOR
catalog 3 3 1 2 3 1 NO_TERM_FLOOR
catalog 3 3 1 2 3 1 UNCOMMITTED_BARRIER
catalog 3 3 1 2 2 0 READ_WITHOUT_MAJORITY
input 1 1 2 2 none
input 1 1 2 1 VOUCH_BY_OTHER_MEMBER
input 1 1 2 1 VOUCH_IN_NEXT_SESSION
input 1 1 2 1 VOUCH_FOR_FETCH
input 1 1 2 1 KEEP_SESSION_AT_DISCARD
input 1 1 2 1 ROUND_OUTLASTS_SESSION
input 1 1 2 1 PROGRESS_OUTLASTS_SESSION
input 1 1 2 1 CONFIRM_WITHOUT_PROVENANCE
input 1 1 2 1 PROGRESS_BEFORE_FENCE
input 1 1 2 1 SHARE_STABLE_LIMIT
input 1 1 2 1 IGNORE_UNLOGGED_STREAM
watermark 3 1 none
watermark 3 1 CONFIRM_WITHOUT_DIGEST
watermark 3 1 TRUST_COMPLETE_CONTENT
watermark 3 1 INVALIDATE_WITHOUT_LOOKBACK
watermark 3 1 IGNORE_RUNNING_STEP
watermark 3 1 CONFIRM_BEFORE_COMMIT
watermark 3 1 OWN_OUTPUT_WITHOUT_DIGEST
watermark 3 1 ADOPT_LANE_BEYOND_WATERMARK
watermark 3 1 CHECKPOINT_DURING_WARM_UP'
further_cases='
input 1 2 2 1 none
watermark 3 3 none
watermark 4 0 none
catalog 5 2 1 2 2 1 none
catalog 3 3 3 3 4 1 none
catalog 3 3 3 2 2 2 none
catalog 3 2 3 2 2 3 none
ingest 3 3 1 3 0 2 0 none
ingest 3 3 1 2 1 2 1 none
ingest 3 2 2 3 0 2 1 none
ingest 3 2 2 3 0 2 0 none
ingest 3 2 3 3 0 1 0 none
ingest 3 2 2 3 1 1 0 none
ingest 3 3 1 2 1 2 0 none
ingest 4 3 2 2 0 1 0 none
ingest 3 3 1 3 0 2 0 NO_TERM_CONFIRMATION
ingest 3 3 1 3 0 2 0 SAME_TERM_AFTER_RESTART
ingest 3 2 2 3 0 1 0 IGNORE_PREDECESSORS
ingest 3 2 2 3 1 1 0 SURVEY_MEMBERS_ONLY
catalog 3 3 1 2 2 1 VOTE_AGAIN_IN_FLOOR_TERM
catalog 3 3 1 2 3 1 OLD_ENTRY_AS_BARRIER
catalog 3 3 2 2 2 2 MAJORITY_ROLLED_BACK
catalog 5 2 1 1 2 1 HELLOS_OF_A_MAJORITY'

check_case() {
    local model=$1 bug=${!#} label=$1 names options=()
    case $model in
        ingest) names='NODE_COUNT SET_SIZE EPOCH_COUNT TERM_COUNT SEGMENT_COUNT FAULT_COUNT HAS_FOUNDERS' ;;
        catalog) names='VOTER_COUNT CANDIDATE_COUNT FAULTY_COUNT TERM_COUNT ENTRY_COUNT FAULT_COUNT' ;;
        input) names='SPAN_COUNT ROW_SENDER_COUNT QUEUE_LENGTH FAULT_COUNT' ;;
        watermark) names='SPAN_COUNT FAULT_COUNT' ;;
    esac
    for name in $names; do
        shift
        options+=("-D$name=$1")
        label+=" $name=$1"
    done
    label+=" bug=$bug"
    cd "$(mktemp -d "$work_directory/case.XXXXXX")"
    cp "$model_directory/$model.pml" .
    {
        spin "${options[@]}" -DBUG_"$bug" -a "$model.pml" &&
            gcc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=4096 -o pan pan.c &&
            ./pan -n -w24
    } >output 2>&1
    if [[ $bug == none ]] && grep -q 'errors: 0$' output && ! grep -qE 'not completed|depth too small|MEMLIM' output; then
        echo "holds    $label: $(awk '/states, stored/ { print $1 }' output) states"
    elif [[ $bug != none ]] && grep -qE 'assertion violated.*(committed|led_terms|quorum)' output; then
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
export model_directory work_directory
core_count=$(getconf _NPROCESSORS_ONLN)
{ [[ $# == 1 ]] || echo "$further_cases"; echo "$quick_cases"; } |
    xargs -L 1 -P $((core_count < 4 ? core_count : 4)) bash -c 'check_case "$@"' check_case

/*
 * One replica of a fragment that confirms its tentative output instead of computing it again. See README.md.
 *
 * A span's input is one bit. Its output is that bit and the previous one, so the lookback is one span. The producer may send
 * any content as partial or complete, and sends the committed content as stable or as the digest of a confirmation. That is what
 * the assertions show for this replica's output, so the result holds for a chain of stages by induction.
 */

#define GAP 0
#define PARTIAL 1
#define COMPLETE 2
#define STABLE 3

#define committed_before(span) (span == 0 -> 0 : committed[span - 1])
#define committed_output(span) (2 * committed_before(span) + committed[span])

bit committed[SPAN_COUNT];

byte input_label[SPAN_COUNT];
bit input_value[SPAN_COUNT];
byte input_frontier;

byte output_label[SPAN_COUNT];
byte output_value[SPAN_COUNT];
byte output_frontier;

/* The stable lane. Below stable_output_from it only warms up. */
byte stable_cursor;
byte stable_output_from;
bit stable_state;

/* The tentative lane, and the step that it may have in progress on another thread. */
bool has_lane;
byte lane_cursor;
byte lane_output_from;
bit lane_state;
bool lane_lacked_input;
bool has_step;
bit step_value;
bool step_lacks_input;

/* The tentative output that can be confirmed. */
bool is_confirmable[SPAN_COUNT];
byte confirmable_digest[SPAN_COUNT];
byte exact_from;

byte checkpoint_cursor;
bit checkpoint_state;
byte fault_count;

hidden byte span_index;

inline advance_input_frontier() {
    do
    :: input_frontier < SPAN_COUNT && input_label[input_frontier] == STABLE -> input_frontier++
    :: else -> break
    od;
    skip
}

inline record_change(span) {
    if
#ifdef BUG_IGNORE_RUNNING_STEP
    :: has_lane && span < lane_cursor ->
#else
    :: has_lane && span < lane_cursor + has_step ->
#endif
        is_confirmable[span] = false;
#ifdef BUG_INVALIDATE_WITHOUT_LOOKBACK
        exact_from = (exact_from > span + 1 -> exact_from : span + 1)
#else
        if
        :: span + 1 < SPAN_COUNT -> is_confirmable[span + 1] = false
        :: else
        fi;
        exact_from = (exact_from > span + 2 -> exact_from : span + 2)
#endif
    :: else
    fi
}

/* Less absent input replaces more. Complete content is replaced only by stable content. */
inline receive_segment(span, label, value) {
    if
#ifdef BUG_TRUST_COMPLETE_CONTENT
    :: input_label[span] < COMPLETE -> record_change(span)
#else
    :: input_label[span] < COMPLETE || input_value[span] != value -> record_change(span)
#endif
    :: else
    fi;
    input_label[span] = label;
    input_value[span] = value;
    advance_input_frontier()
}

inline discard_lane() {
    has_lane = false;
    lane_cursor = 0;
    lane_output_from = 0;
    lane_state = 0;
    lane_lacked_input = false;
    has_step = false;
    step_value = 0;
    step_lacks_input = false;
    exact_from = 0;
    for (span_index : 0 .. SPAN_COUNT - 1) {
        is_confirmable[span_index] = false;
        confirmable_digest[span_index] = 0
    }
    skip
}

inline make_output_stable(span, value) {
    if
    :: span >= output_frontier ->
        output_label[span] = STABLE;
        output_value[span] = value;
        output_frontier = span + 1;
        assert(value == committed_output(span))
    :: else
    fi
}

inline receive_input(span) {
    if
    :: input_label[span] <= PARTIAL -> receive_segment(span, PARTIAL, 0)
    :: input_label[span] < COMPLETE -> receive_segment(span, COMPLETE, 0)
    :: input_label[span] < COMPLETE -> receive_segment(span, COMPLETE, 1)
    :: input_label[span] < STABLE -> receive_segment(span, STABLE, committed[span])
#ifdef BUG_CONFIRM_WITHOUT_DIGEST
    :: input_label[span] == COMPLETE ->
#else
    :: input_label[span] == COMPLETE && input_value[span] == committed[span] ->
#endif
        input_label[span] = STABLE;
        advance_input_frontier()
    :: span >= input_frontier && input_label[span] != GAP && fault_count < FAULT_COUNT ->
        /* The spool quota evicts it. */
        fault_count++;
        input_label[span] = GAP;
        input_value[span] = 0
    :: else
    fi
}

#define stable_frontier (stable_cursor > stable_output_from -> stable_cursor : stable_output_from)

active proctype replica() {
    byte span;
    atomic {
        for (span : 0 .. SPAN_COUNT - 1) {
            if
            :: committed[span] = 0
            :: committed[span] = 1
            fi
        }
        span = 0
    }
end:
    do
    :: atomic { select (span : 0 .. SPAN_COUNT - 1); receive_input(span); span = 0 }

    :: d_step { !has_step && stable_cursor < input_frontier ->
        if
        :: stable_cursor >= stable_output_from ->
            make_output_stable(stable_cursor, 2 * stable_state + input_value[stable_cursor])
        :: else
        fi;
        stable_state = input_value[stable_cursor];
        stable_cursor++;
        if
        :: has_lane && stable_frontier >= lane_cursor && stable_frontier >= lane_output_from -> discard_lane()
        :: else
        fi }

    /* A tentative lane is a fork of the stable lane, or starts empty one lookback before its output. */
    :: atomic { !has_lane && stable_frontier < SPAN_COUNT ->
        has_lane = true;
        span = stable_frontier;
        select (lane_output_from : span .. SPAN_COUNT - 1);
        span = 0;
        if
        :: lane_output_from > stable_cursor + 1 -> lane_cursor = lane_output_from - 1
        :: else -> lane_cursor = stable_cursor; lane_state = stable_state
        fi }

    :: d_step { has_lane && !has_step && lane_cursor < SPAN_COUNT ->
        has_step = true;
        step_value = input_value[lane_cursor];
        step_lacks_input = input_label[lane_cursor] < COMPLETE }

    :: d_step { has_step ->
        if
        :: lane_cursor >= lane_output_from ->
            span = (step_lacks_input || lane_lacked_input -> PARTIAL : COMPLETE);
            if
            :: output_label[lane_cursor] < COMPLETE ->
                output_label[lane_cursor] = span;
                output_value[lane_cursor] = 2 * lane_state + step_value
            :: else
            fi;
            is_confirmable[lane_cursor] = span == COMPLETE && lane_cursor >= exact_from;
            confirmable_digest[lane_cursor] = 2 * lane_state + step_value;
            span = 0
        :: else
        fi;
        lane_state = step_value;
        lane_lacked_input = step_lacks_input;
        lane_cursor++;
        has_step = false;
        step_value = 0;
        step_lacks_input = false }

#ifdef BUG_CONFIRM_BEFORE_COMMIT
    :: d_step { !has_step && stable_frontier < SPAN_COUNT && is_confirmable[stable_frontier] ->
#else
    :: d_step { !has_step && stable_frontier < input_frontier && is_confirmable[stable_frontier] ->
#endif
        span = stable_frontier;
        is_confirmable[span] = false;
        if
#ifdef BUG_OWN_OUTPUT_WITHOUT_DIGEST
        :: output_label[span] >= COMPLETE ->
#else
        :: output_label[span] == STABLE || (output_label[span] == COMPLETE && output_value[span] == confirmable_digest[span]) ->
#endif
            make_output_stable(span, output_value[span]);
            stable_output_from = span + 1;
            if
#ifdef BUG_ADOPT_LANE_BEYOND_WATERMARK
            :: true ->
#else
            :: lane_cursor == span + 1 ->
#endif
                stable_cursor = lane_cursor;
                stable_state = lane_state;
                discard_lane()
            :: else ->
                if
                :: span > stable_cursor -> stable_cursor = span; stable_state = 0
                :: else
                fi
            fi
        :: else
        fi;
        span = 0 }

#ifdef BUG_CHECKPOINT_DURING_WARM_UP
    :: d_step { stable_cursor > checkpoint_cursor ->
#else
    :: d_step { stable_cursor > checkpoint_cursor && stable_cursor >= stable_output_from ->
#endif
        checkpoint_cursor = stable_cursor;
        checkpoint_state = stable_state;
        assert(checkpoint_state == committed_before(checkpoint_cursor)) }

    /* The lane fails, or the inputs are opened again. The output feed keeps what it holds. */
    :: d_step { has_lane && fault_count < FAULT_COUNT -> fault_count++; discard_lane() }

    /* A restart keeps the checkpoint and the stable output. */
    :: d_step { fault_count < FAULT_COUNT ->
        fault_count++;
        discard_lane();
        stable_cursor = checkpoint_cursor;
        stable_output_from = 0;
        stable_state = checkpoint_state;
        input_frontier = checkpoint_cursor;
        for (span_index : 0 .. SPAN_COUNT - 1) {
            input_label[span_index] = (span_index < checkpoint_cursor -> STABLE : GAP);
            input_value[span_index] = 0;
            output_value[span_index] = (span_index < output_frontier -> output_value[span_index] : 0);
            output_label[span_index] = (span_index < output_frontier -> STABLE : GAP)
        }
        skip }
    od
}

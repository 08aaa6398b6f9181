/*
 * One node that reads a partition from two ingest members. See README.md.
 *
 * A span's rows are one bit. A member may be offered any content for a span that it has not committed. The log has one fence,
 * after which a new stream starts. Two queries share the sessions: only the later one knows that stream.
 *
 * Member 0 sends in rounds: it takes rows and its frontier from the log, and sends them after any other events. Member 1 sends at once.
 */

#define MEMBER_COUNT 2
#define at(member, span) ((member) * SPAN_COUNT + (span))
#define minimum(first, second) ((first) < (second) -> (first) : (second))

/* Contents are 1 and 2. */
#define NONE 0

#define UNCOMMITTED 1
#define VOUCHED 2
#define ORPHANED 3

mtype = { ROWS, FENCE, STREAM, PROGRESS, CLOSE }

byte committed[SPAN_COUNT];
byte committed_fence_time;

typedef Member {
    byte content[SPAN_COUNT];
    byte frontier;
    bool has_fence;
    bool has_stream;
}

/* What one end of a session has sent, or received. */
typedef SessionEnd {
    byte frontier;
    bool has_fence;
    bool has_stream;
}

Member members[MEMBER_COUNT];
SessionEnd sent[MEMBER_COUNT];
SessionEnd received[MEMBER_COUNT];
bool has_sent_rows[MEMBER_COUNT * SPAN_COUNT];
bool is_closing[MEMBER_COUNT];
byte planned_content[SPAN_COUNT];
byte planned_frontier;
chan links[MEMBER_COUNT] = [QUEUE_LENGTH] of { mtype, byte, byte };

byte block_state[MEMBER_COUNT * SPAN_COUNT];
byte block_content[MEMBER_COUNT * SPAN_COUNT];

byte earlier_stable_frontier;
byte later_stable_frontier;

/* One tentative read of span 0, and its provenance. */
byte read_content;
byte read_member;
byte read_state;

byte fault_count;
hidden byte loop_index, limited_frontier;

inline clear_end(session_end) {
    session_end.frontier = 0;
    session_end.has_fence = false;
    session_end.has_stream = false
}

/* Ends a session at both ends, and opens the next one. */
inline reopen_session(member) {
    do
    :: nempty(links[member]) -> links[member] ? _, _, _
    :: empty(links[member]) -> break
    od;
    for (loop_index : 0 .. SPAN_COUNT - 1) {
        has_sent_rows[at(member, loop_index)] = false;
#ifndef BUG_ROUND_OUTLASTS_SESSION
        planned_content[loop_index] = (member == 0 -> NONE : planned_content[loop_index]);
#endif
#ifndef BUG_VOUCH_IN_NEXT_SESSION
        if
        :: block_state[at(member, loop_index)] == UNCOMMITTED -> block_state[at(member, loop_index)] = ORPHANED
        :: else
        fi
#endif
    }
    read_state = (read_state == UNCOMMITTED && read_member == member -> ORPHANED : read_state);
    is_closing[member] = false;
#ifndef BUG_PROGRESS_OUTLASTS_SESSION
    planned_frontier = (member == 0 -> 0 : planned_frontier);
#endif
    clear_end(sent[member]);
    clear_end(received[member])
}

inline commit_span(member) {
    if
    :: members[member].content[members[member].frontier] == 3 - committed[members[member].frontier] ->
        for (loop_index : members[member].frontier .. SPAN_COUNT - 1) {
            members[member].content[loop_index] = NONE
        }
#ifndef BUG_KEEP_SESSION_AT_DISCARD
        is_closing[member] = true
#endif
    :: else
    fi;
    members[member].content[members[member].frontier] = committed[members[member].frontier];
    members[member].frontier++
}

inline apply_progress(member, new_frontier) {
    received[member].frontier = new_frontier;
    for (loop_index : 0 .. MEMBER_COUNT * SPAN_COUNT - 1) {
        if
        :: block_state[loop_index] == UNCOMMITTED && loop_index % SPAN_COUNT < new_frontier
#ifndef BUG_VOUCH_BY_OTHER_MEMBER
            -> block_state[loop_index] = (loop_index / SPAN_COUNT == member -> VOUCHED : UNCOMMITTED)
#else
            -> block_state[loop_index] = VOUCHED
#endif
        :: else
        fi
    }
#ifdef BUG_CONFIRM_WITHOUT_PROVENANCE
    read_state = (read_state != NONE -> VOUCHED : NONE);
#else
    read_state = (read_state == UNCOMMITTED && read_member == member -> VOUCHED : read_state);
#endif
#ifndef BUG_IGNORE_UNLOGGED_STREAM
    limited_frontier = (received[member].has_stream -> new_frontier : 0);
#else
    limited_frontier = new_frontier;
#endif
    later_stable_frontier = (limited_frontier > later_stable_frontier -> limited_frontier : later_stable_frontier);
#ifndef BUG_SHARE_STABLE_LIMIT
    limited_frontier = (received[member].has_fence -> minimum(new_frontier, committed_fence_time) : new_frontier);
#endif
    earlier_stable_frontier = (limited_frontier > earlier_stable_frontier -> limited_frontier : earlier_stable_frontier)
}

#define can_send (!is_closing[member] && len(links[member]) < QUEUE_LENGTH)
#ifdef BUG_PROGRESS_BEFORE_FENCE
#define has_sent_membership true
#else
#define has_sent_membership (sent[member].has_fence == members[member].has_fence && sent[member].has_stream == members[member].has_stream)
#endif
#ifdef BUG_VOUCH_FOR_FETCH
#define FETCHED_STATE UNCOMMITTED
#else
#define FETCHED_STATE ORPHANED
#endif

/* The log of one member, and both ends of its session. */
proctype run_session(byte member) {
    byte span, content;
end:
    do
    :: d_step {
        members[member].frontier < SPAN_COUNT && (members[member].frontier < committed_fence_time || members[member].has_fence) ->
        commit_span(member)
    }
    :: d_step { !members[member].has_fence && members[member].frontier == committed_fence_time -> members[member].has_fence = true }
    :: d_step { members[member].has_fence && !members[member].has_stream -> members[member].has_stream = true }
    :: d_step { can_send && members[member].has_fence && !sent[member].has_fence -> sent[member].has_fence = true; links[member] ! FENCE, 0, 0 }
    :: d_step {
        can_send && members[member].has_stream && sent[member].has_fence && !sent[member].has_stream ->
        sent[member].has_stream = true;
        links[member] ! STREAM, 0, 0
    }
    :: d_step {
        member == 0 && has_sent_membership && planned_frontier == 0 && sent[member].frontier < members[member].frontier ->
        planned_frontier = members[member].frontier
    }
    :: d_step {
        member == 0 && can_send && planned_frontier != 0 ->
        sent[member].frontier = planned_frontier;
        planned_frontier = 0;
        links[member] ! PROGRESS, sent[member].frontier, 0
    }
    :: d_step {
        member != 0 && can_send && has_sent_membership && sent[member].frontier < members[member].frontier ->
        sent[member].frontier = members[member].frontier;
        links[member] ! PROGRESS, sent[member].frontier, 0
    }
    :: d_step { links[member] ? FENCE, _, _ -> received[member].has_fence = true }
    :: d_step { links[member] ? STREAM, _, _ -> received[member].has_stream = true }
    :: d_step { links[member] ? PROGRESS, span, _ -> apply_progress(member, span); span = 0 }
    :: d_step {
        links[member] ? ROWS, span, content ->
        block_state[at(member, span)] = (span < received[member].frontier -> VOUCHED : UNCOMMITTED);
        block_content[at(member, span)] = content;
        span = 0;
        content = 0
    }
    :: d_step { is_closing[member] -> reopen_session(member) }
    :: d_step { fault_count < FAULT_COUNT -> fault_count++; reopen_session(member) }
    od
}

/* The offers, pushes and fetches of one span at one member. */
proctype run_span(byte member; byte span) {
    byte fetched_state, fetched_content;
end:
    do
    :: d_step { members[member].content[span] == NONE -> members[member].content[span] = committed[span] }
    :: d_step { members[member].content[span] == NONE && fault_count < FAULT_COUNT -> fault_count++; members[member].content[span] = 3 - committed[span] }
    :: d_step {
        member == 0 && members[member].content[span] != NONE && !has_sent_rows[at(member, span)] && planned_content[span] == NONE ->
        has_sent_rows[at(member, span)] = true;
        planned_content[span] = members[member].content[span]
    }
    :: d_step {
        member == 0 && can_send && planned_content[span] != NONE ->
        links[member] ! ROWS, span, planned_content[span];
        planned_content[span] = NONE
    }
    :: d_step {
        member != 0 && can_send && members[member].content[span] != NONE && !has_sent_rows[at(member, span)] ->
        has_sent_rows[at(member, span)] = true;
        links[member] ! ROWS, span, members[member].content[span]
    }
    :: d_step {
        members[member].content[span] != NONE && block_state[at(member, span)] != VOUCHED && fetched_state == NONE ->
        fetched_state = (span < members[member].frontier -> VOUCHED : FETCHED_STATE);
        fetched_content = members[member].content[span]
    }
    :: d_step {
        fetched_state != NONE ->
        block_state[at(member, span)] = fetched_state;
        block_content[at(member, span)] = fetched_content;
        fetched_state = NONE;
        fetched_content = NONE
    }
    :: block_state[at(member, span)] == VOUCHED && block_content[at(member, span)] != committed[span] ->
        assert(block_content[at(member, span)] == committed[span])
    od
}

#define is_safe (earlier_stable_frontier <= committed_fence_time \
    && (later_stable_frontier <= committed_fence_time || members[0].has_stream || members[1].has_stream) \
    && (read_state != VOUCHED || read_content == committed[0]))

init {
    byte member, span;
    atomic {
        select(committed_fence_time : 0 .. SPAN_COUNT);
        for (member : 0 .. MEMBER_COUNT - 1) {
            run run_session(member);
            for (span : 0 .. SPAN_COUNT - 1) {
                /* The two contents are symmetric. */
                committed[span] = 1;
                if
                :: member < ROW_SENDER_COUNT -> run run_span(member, span)
                :: else
                fi
            }
        }
    }
end:
    do
    /* The members are symmetric too. */
    :: d_step { read_state == NONE && block_state[at(read_member, 0)] != NONE ->
        read_state = block_state[at(read_member, 0)];
        read_content = block_content[at(read_member, 0)]
    }
    :: !is_safe -> assert(is_safe)
    od
}

/*
 * The recovery rule of cluster.catalog.raft on an abstract Raft group, under restarts, reboots and rolled-back disks.
 * README.md lists the abstractions; check.sh sets the bounds.
 *
 * Properties: no term has two leaders, no index is committed with two different entries, and a read that a leader has
 * confirmed includes every committed entry.
 */

#define BIT(n) (1 << (n))
#define ALL_VOTERS (BIT(VOTER_COUNT) - 1)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define IS_MAJORITY(set) (2 * COUNT(set) > VOTER_COUNT)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* An entry is identified by its term and index. Positions are in Raft's order of logs. */
#define POSITION(n) (disk[n].log[disk[n].length] * 8 + disk[n].length)
#define HAS_REACHED_FLOOR(n) (process[n].has_floor && POSITION(n) >= process[n].floor)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

typedef Disk {
    byte term;
    bool has_voted;
    byte length;
    byte log[ENTRY_COUNT + 1] /* Indexes start at 1. */
}

typedef Process {
    byte role;
    bool has_floor = true;  /* Without a floor, the voter sends only hellos. */
    byte floor;             /* The log position that it requires of a candidate, itself included. */
    byte heard;             /* Without a floor: the voters whose hello it has, */
    byte heard_term;        /* and the latest term in those hellos. */
    byte barrier_position;  /* The entry that a leader has appended for this process, or 0. */
    byte supporters;        /* Candidate: the votes. Leader: the voters that have acknowledged its last entry. */
    byte commit_index       /* Leader: the last entry of its term that it has committed, or 0. */
}

Disk disk[VOTER_COUNT];
Process process[VOTER_COUNT];

/* History, for the properties and the bounds. */
byte committed_log[ENTRY_COUNT + 1];
byte committed_length;
byte led_terms;
byte rolled_back_voters;
byte entry_count, fault_count;

hidden byte i, quorum;

inline become_follower(n) {
    process[n].role = FOLLOWER;
    process[n].supporters = 0;
    process[n].commit_index = 0
}

inline adopt_term(n, new_term) {
    if
    :: disk[n].term < new_term -> disk[n].term = new_term; disk[n].has_voted = false; become_follower(n)
    :: else
    fi
}

/* A voter that has reached its floor is repaired. */
inline check_floor(n) {
    if
    :: HAS_REACHED_FLOOR(n) -> process[n].floor = 0; rolled_back_voters = rolled_back_voters & ~BIT(n)
    :: else
    fi
}

/* The voter may have voted in any term up to floor_term, so it enters that term with its vote spent. */
inline set_floor(n, floor_term, floor_position) {
#ifndef BUG_NO_TERM_FLOOR
    adopt_term(n, floor_term);
#endif
#ifndef BUG_VOTE_AGAIN_IN_FLOOR_TERM
    disk[n].has_voted = true;
#endif
#ifdef BUG_NO_LOG_FLOOR
    process[n].floor = 0;
#else
    process[n].floor = floor_position;
#endif
    process[n].has_floor = true;
    process[n].heard = 0;
    process[n].heard_term = 0;
    process[n].barrier_position = 0;
    check_floor(n)
}

inline append_entry(n) {
    entry_count++;
    disk[n].length++;
    disk[n].log[disk[n].length] = disk[n].term;
    process[n].supporters = BIT(n)
}

inline start_without_floor(n) {
    fault_count++;
    become_follower(n);
    process[n].has_floor = false;
    process[n].floor = 0;
    process[n].heard = BIT(n);
    process[n].heard_term = 0;
    process[n].barrier_position = 0
}

inline roll_back(n, kept_length) {
    rolled_back_voters = rolled_back_voters | BIT(n);
    for (i : kept_length + 1 .. ENTRY_COUNT) { disk[n].log[i] = 0 }
    disk[n].length = kept_length;
    disk[n].term = disk[n].log[kept_length];
    disk[n].has_voted = false
}

#if defined(BUG_TIMEOUT)
#define HAS_HEARD_ENOUGH(n) true
#elif defined(BUG_HELLOS_OF_A_MAJORITY)
#define HAS_HEARD_ENOUGH(n) (2 * (COUNT(process[n].heard) - 1) > VOTER_COUNT - 1)
#else
#define HAS_HEARD_ENOUGH(n) (process[n].heard == ALL_VOTERS)
#endif

/* The voters are symmetric, so the first FAULTY_COUNT have the faults, and the last CANDIDATE_COUNT campaign. */
#define MAY_FAIL(n) (fault_count < FAULT_COUNT && n < FAULTY_COUNT)
#ifdef BUG_MAJORITY_ROLLED_BACK
#define MAY_ROLL_BACK(n) MAY_FAIL(n)
#else
#define MAY_ROLL_BACK(n) (MAY_FAIL(n) && !IS_MAJORITY(rolled_back_voters | BIT(n)))
#endif

#define ROLLBACK_STEP(n, kept_length) \
    :: d_step { \
        MAY_ROLL_BACK(n) && kept_length <= disk[n].length -> roll_back(n, kept_length); start_without_floor(n) \
    }

/* The steps of voter n with another voter p. */
#define PEER_STEPS(n, p) \
    :: d_step { /* n votes for p. */ \
        p < VOTER_COUNT && p != n && process[p].role == CANDIDATE && process[n].has_floor && \
        (disk[n].term < disk[p].term || (disk[n].term == disk[p].term && !disk[n].has_voted)) && \
        POSITION(p) >= POSITION(n) && POSITION(p) >= process[n].floor -> \
        adopt_term(n, disk[p].term); \
        disk[n].has_voted = true; \
        process[p].supporters = process[p].supporters | BIT(n) \
    } \
    :: d_step { /* n stores and acknowledges the log of leader p. */ \
        p < VOTER_COUNT && p != n && process[p].role == LEADER && process[n].has_floor && \
        disk[n].term <= disk[p].term -> \
        adopt_term(n, disk[p].term); \
        become_follower(n); \
        for (i : 1 .. ENTRY_COUNT) { disk[n].log[i] = disk[p].log[i] } \
        disk[n].length = disk[p].length; \
        process[p].supporters = process[p].supporters | BIT(n); \
        check_floor(n) \
    } \
    :: d_step { /* n receives a hello of p. */ \
        p < VOTER_COUNT && !process[n].has_floor && (process[n].heard & BIT(p)) == 0 -> \
        process[n].heard = process[n].heard | BIT(p); \
        process[n].heard_term = MAX(process[n].heard_term, disk[p].term); \
        process[n].floor = MAX(process[n].floor, POSITION(p)) \
    } \
    :: d_step { /* Leader p appends a barrier for n. */ \
        p < VOTER_COUNT && process[p].role == LEADER && !process[n].has_floor && \
        process[n].barrier_position == 0 && CAN_CREATE_BARRIER -> \
        CREATE_BARRIER(p); \
        process[n].barrier_position = POSITION(p) \
    } \
    :: d_step { /* Leader p reports that the barrier of n is committed. */ \
        p < VOTER_COUNT && process[p].role == LEADER && process[n].barrier_position / 8 == disk[p].term && \
        IS_BARRIER_COMMITTED(n, p) -> \
        set_floor(n, disk[p].term, process[n].barrier_position) \
    }

#ifdef BUG_OLD_ENTRY_AS_BARRIER
#define CAN_CREATE_BARRIER true
#define CREATE_BARRIER(p) skip
#else
#define CAN_CREATE_BARRIER (entry_count < ENTRY_COUNT)
#define CREATE_BARRIER(p) append_entry(p)
#endif

#ifdef BUG_UNCOMMITTED_BARRIER
#define IS_BARRIER_COMMITTED(n, p) true
#else
#define IS_BARRIER_COMMITTED(n, p) (process[p].commit_index >= process[n].barrier_position % 8)
#endif

active [VOTER_COUNT] proctype voter() {
end:
    do
    :: d_step { /* Campaign */
        _pid >= VOTER_COUNT - CANDIDATE_COUNT && HAS_REACHED_FLOOR(_pid) && disk[_pid].term < TERM_COUNT ->
        become_follower(_pid);
        disk[_pid].term++;
        disk[_pid].has_voted = true;
        process[_pid].role = CANDIDATE;
        process[_pid].supporters = BIT(_pid)
    }
    :: d_step { /* Win the election */
        process[_pid].role == CANDIDATE && IS_MAJORITY(process[_pid].supporters) && entry_count < ENTRY_COUNT ->
        assert((led_terms & BIT(disk[_pid].term)) == 0);
        led_terms = led_terms | BIT(disk[_pid].term);
        process[_pid].role = LEADER;
        append_entry(_pid)
    }
    :: d_step { /* Append a transaction */
        process[_pid].role == LEADER && entry_count < ENTRY_COUNT -> append_entry(_pid)
    }
    :: d_step { /* Commit */
        process[_pid].role == LEADER && IS_MAJORITY(process[_pid].supporters) ->
        process[_pid].commit_index = disk[_pid].length;
        for (i : 1 .. disk[_pid].length) {
            assert(i > committed_length || committed_log[i] == disk[_pid].log[i]);
            committed_log[i] = disk[_pid].log[i]
        }
        committed_length = MAX(committed_length, disk[_pid].length)
    }
    :: d_step { /* Read, if a majority would acknowledge a heartbeat */
        process[_pid].commit_index > 0 ->
        quorum = 0;
        for (i : 0 .. VOTER_COUNT - 1) {
            quorum = quorum | (process[i].has_floor && disk[i].term <= disk[_pid].term -> BIT(i) : 0)
        }
#ifdef BUG_READ_WITHOUT_MAJORITY
        quorum = ALL_VOTERS;
#endif
        assert(!IS_MAJORITY(quorum) || process[_pid].commit_index >= committed_length)
    }
    :: d_step { /* Take the floor from the hellos */
        !process[_pid].has_floor && HAS_HEARD_ENOUGH(_pid) ->
        set_floor(_pid, process[_pid].heard_term, process[_pid].floor)
    }
    :: d_step { /* Restart with a boot memory that vouches for the disk */
        MAY_FAIL(_pid) && HAS_REACHED_FLOOR(_pid) -> fault_count++; become_follower(_pid); disk[_pid].has_voted = true
    }
    :: d_step { /* Reboot */
        MAY_FAIL(_pid) -> start_without_floor(_pid)
    }
    ROLLBACK_STEP(_pid, 0)
    ROLLBACK_STEP(_pid, 1)
    ROLLBACK_STEP(_pid, 2)
    ROLLBACK_STEP(_pid, 3)
    PEER_STEPS(_pid, 0)
    PEER_STEPS(_pid, 1)
    PEER_STEPS(_pid, 2)
    PEER_STEPS(_pid, 3)
    PEER_STEPS(_pid, 4)
    od
}

/*
 * The ingest protocol of cluster.ingest.replication: terms, the trust rule, set changes and epoch confirmation, under
 * restarts, power losses, and empty or rolled-back disks. README.md lists the abstractions; check.sh sets the bounds.
 *
 * Property: no index is ever committed with two different entries, so no acknowledged entry is lost or replaced.
 */

#define MAX_LOG_LENGTH (2 * TERM_COUNT + SEGMENT_COUNT)
#define BIT(n) (1 << (n))
#define IS_MEMBER(n, epoch) ((members[epoch] & BIT(n)) != 0)
#define IS_HOLDER(n, epoch) (IS_MEMBER(n, 1) || IS_MEMBER(n, epoch - 1) || IS_MEMBER(n, epoch)) /* Up to 3 epochs */

/* A term is one byte, ordered by epoch, generation and nonce. An entry is identified by its term and index. */
#define TERM(epoch, generation, nonce) ((epoch) * 64 + (generation) * 8 + (nonce))
#define EPOCH_OF(term) ((term) / 64)
#define GENERATION_OF(term) ((term) / 8 % 8)
#define LAST_TERM(n) disk[n].log[disk[n].length]
#define POSITION(n) (LAST_TERM(n) * 16 + disk[n].length)

#define IDLE 0
#define CANDIDATE 1
#define PRIMARY 2
#define BACKUP 3

typedef Disk {
    byte epoch = 1;
    byte promised_term;
    bool confirmation_needed;
    byte commit_index;
    byte length;
    byte log[MAX_LOG_LENGTH + 1] /* Indexes start at 1. */
}

typedef Process {
    byte role;
    bool trusted;
    bool restarted;         /* Otherwise it is the process that the first set has recorded. */
    bool survey_complete;
    byte witnesses;         /* Candidate: the sealed nodes whose logs are no more complete than its own. */
    byte trusted_witnesses;
    byte followers;         /* Primary: the backups that have followed in this term, */
    byte restarted_followers; /* and those of them whose process has ended since. */
    byte term_start_index;
    byte confirmation_index; /* The entry appended once all backups have followed, or 0. */
    byte acknowledged_index[NODE_COUNT]
}

Disk disk[NODE_COUNT];
Process process[NODE_COUNT];
byte boot_epoch[NODE_COUNT] = 1; /* The boot memory; 0 if it is lost. */
byte catalog_epoch = 1;
byte members[EPOCH_COUNT + 1] = BIT(SET_SIZE) - 1;

/* History, for the property and the bounds. */
byte committed_log[MAX_LOG_LENGTH + 1];
byte committed_length;
byte rolled_back_nodes;
byte used_terms[TERM_COUNT];
byte term_count, segment_count, fault_count;

hidden byte i, common_index, new_term, result;

#ifdef BUG_NO_EPOCH_CONFIRMATION
#define IS_EPOCH_CONFIRMED(n) true
#else
#define IS_EPOCH_CONFIRMED(n) (process[n].survey_complete || (boot_epoch[n] != 0 && boot_epoch[n] <= disk[n].epoch))
#endif
#define IS_ELIGIBLE(n) (!disk[n].confirmation_needed && IS_EPOCH_CONFIRMED(n))

/* TakeoverRule, for one replica set. */
#if defined(BUG_TRUST_AFTER_RESTART)
#define HAS_WITNESSES(n, set) ((process[n].witnesses & (set)) != 0)
#elif defined(BUG_MAJORITY_VOUCHES)
#define HAS_WITNESSES(n, set) ((process[n].trusted_witnesses & (set)) != 0 \
    || (process[n].witnesses & (set) & ((process[n].witnesses & (set)) - 1)) != 0)
#else
#define HAS_WITNESSES(n, set) ((process[n].trusted_witnesses & (set)) != 0 || (process[n].witnesses & (set)) == (set))
#endif
#ifdef BUG_IGNORE_PREDECESSORS
#define FIRST_RELEVANT_EPOCH(n) disk[n].epoch
#else
#define FIRST_RELEVANT_EPOCH(n) EPOCH_OF(LAST_TERM(n))
#endif

inline end_role(n) {
    process[n].role = IDLE;
    process[n].witnesses = 0;
    process[n].trusted_witnesses = 0;
    process[n].followers = 0;
    process[n].restarted_followers = 0;
    process[n].term_start_index = 0;
    process[n].confirmation_index = 0;
    for (i : 0 .. NODE_COUNT - 1) { process[n].acknowledged_index[i] = 0 }
    skip
}

inline append_entry(n, term) {
    disk[n].length++;
    disk[n].log[disk[n].length] = term
}

inline truncate_log(n, new_length) {
    for (i : new_length + 1 .. MAX_LOG_LENGTH) { disk[n].log[i] = 0 }
    disk[n].length = new_length
}

inline promise_term(n, term) {
    if
    :: term > disk[n].promised_term -> disk[n].promised_term = term; end_role(n)
    :: else
    fi
}

inline learn_epoch(n, new_epoch) {
    if
    :: new_epoch > disk[n].epoch -> disk[n].epoch = new_epoch; end_role(n)
    :: else
    fi;
    boot_epoch[n] = (boot_epoch[n] != 0 && boot_epoch[n] < disk[n].epoch -> disk[n].epoch : boot_epoch[n])
}

/* TakeoverRule.isFoundingProcess. The first set of an earlier release has recorded no process. */
#if defined(BUG_FOUNDER_AFTER_RESTART)
#define IS_FOUNDER(n, witness) (HAS_FOUNDERS && disk[n].epoch == 1)
#else
#define IS_FOUNDER(n, witness) (HAS_FOUNDERS && disk[n].epoch == 1 && !process[witness].restarted)
#endif

inline add_witness(n, witness) {
    process[n].witnesses = process[n].witnesses | BIT(witness);
    process[n].trusted_witnesses =
        process[n].trusted_witnesses | (process[witness].trusted || IS_FOUNDER(n, witness) -> BIT(witness) : 0)
}

/* Replica.createTermAfter. The nonce matters only if the generation was chosen before: it is then higher or lower. */
inline start_election(n, nonce_sign) {
    new_term = disk[n].promised_term;
    new_term = TERM(disk[n].epoch, (EPOCH_OF(new_term) == disk[n].epoch -> GENERATION_OF(new_term) + 1 : 1), 4);
    result = false;
    for (i : 0 .. TERM_COUNT - 1) { result = result || used_terms[i] == new_term }
    new_term = new_term + (result -> nonce_sign * term_count : 0);
    used_terms[term_count] = new_term;
    term_count++;
    promise_term(n, new_term);
    process[n].role = CANDIDATE;
    add_witness(n, n)
}

inline try_takeover(n) {
    result = IS_ELIGIBLE(n);
    for (i : 1 .. disk[n].epoch) { result = result && (i < FIRST_RELEVANT_EPOCH(n) || HAS_WITNESSES(n, members[i])) }
    if
    :: result ->
        end_role(n);
        process[n].role = PRIMARY;
        process[n].trusted = true;
        append_entry(n, disk[n].promised_term);
        process[n].term_start_index = disk[n].length;
#ifdef BUG_NO_TERM_CONFIRMATION
        process[n].confirmation_index = disk[n].length
#endif
    :: else
    fi
}

/* Primary.advanceCommit, by one entry or up to the confirmation of the term. */
inline try_commit(n) {
    common_index = disk[n].commit_index + 1;
    common_index = (common_index < process[n].confirmation_index -> process[n].confirmation_index : common_index);
    result = 0;
    for (i : 0 .. NODE_COUNT - 1) {
        result = result + (i != n && IS_MEMBER(i, disk[n].epoch) && process[n].acknowledged_index[i] < common_index)
    }
    if
#ifdef BUG_COMMIT_WITHOUT_ONE_MEMBER
    :: result <= 1 ->
#else
    :: result == 0 ->
#endif
        disk[n].commit_index = common_index;
        for (i : 1 .. common_index) {
            assert(i > committed_length || committed_log[i] == disk[n].log[i]);
            committed_log[i] = disk[n].log[i]
        }
        committed_length = (common_index > committed_length -> common_index : committed_length)
    :: else
    fi
}

inline restart_process(n) {
    fault_count++;
    rolled_back_nodes = (fault_count < FAULT_COUNT -> rolled_back_nodes : 0);
    end_role(n);
    process[n].trusted = false;
    process[n].restarted = HAS_FOUNDERS;
    process[n].survey_complete = false;
#ifndef BUG_SAME_TERM_AFTER_RESTART
    for (i : 0 .. NODE_COUNT - 1) {
        process[i].restarted_followers = process[i].restarted_followers | (process[i].followers & BIT(n))
    }
#endif
    skip
}

/* The disk goes back to when its log had new_length entries. With 0, it is empty. */
inline roll_back_disk(n, new_length) {
    truncate_log(n, new_length);
    disk[n].promised_term = LAST_TERM(n);
    disk[n].epoch = (disk[n].length == 0 -> 1 : EPOCH_OF(disk[n].promised_term));
    disk[n].confirmation_needed = false;
    disk[n].commit_index = 0
}

/* The premise of the no-loss promise: another member of the set that committed last has its own disk, or has caught up. */
#define LAST_COMMITTED committed_log[committed_length]
#define SURVIVES(n, m) (m != n && m < NODE_COUNT && IS_MEMBER(m, EPOCH_OF(LAST_COMMITTED)) \
    && ((rolled_back_nodes & BIT(m)) == 0 || disk[m].log[committed_length] == LAST_COMMITTED))
#define HAS_SURVIVOR(n) (SURVIVES(n, 0) || SURVIVES(n, 1) || SURVIVES(n, 2) || SURVIVES(n, 3))

/* SetChanger: compare-and-set of any set that has the proposer and at least one more node. */
#define PROPOSE_SET(set) d_step { \
    process[self].role == PRIMARY && disk[self].epoch == catalog_epoch && catalog_epoch < EPOCH_COUNT \
        && (set) < BIT(NODE_COUNT) && ((set) & BIT(self)) != 0 -> catalog_epoch++; members[catalog_epoch] = set }

#define self (_pid % NODE_COUNT)
#define CAN_START_ELECTION (term_count < TERM_COUNT && IS_MEMBER(self, disk[self].epoch) && IS_ELIGIBLE(self) \
    && (term_count > 0 || self == 0)) /* The first members are symmetric. */

/* What a node does alone, and its faults. Timeouts may fire at any moment. */
active [NODE_COUNT] proctype Node() {
end:
    do
    :: d_step { CAN_START_ELECTION -> start_election(self, 1); try_takeover(self) }
    :: d_step { CAN_START_ELECTION -> start_election(self, -1); try_takeover(self) }
    :: d_step {
        process[self].role == PRIMARY && segment_count < SEGMENT_COUNT ->
        segment_count++;
        append_entry(self, disk[self].promised_term)
    }
    :: d_step { process[self].confirmation_index > 0 && disk[self].commit_index < disk[self].length -> try_commit(self) }
    :: PROPOSE_SET(3) :: PROPOSE_SET(5) :: PROPOSE_SET(6) :: PROPOSE_SET(9) :: PROPOSE_SET(10) :: PROPOSE_SET(12)
#if SET_SIZE == 3
    :: PROPOSE_SET(7) :: PROPOSE_SET(11) :: PROPOSE_SET(13) :: PROPOSE_SET(14)
#endif
    :: d_step { disk[self].epoch < catalog_epoch && IS_HOLDER(self, catalog_epoch) -> learn_epoch(self, disk[self].epoch + 1) }
    :: d_step { /* EpochGuard.fetchEpochs and SetChanger.confirmEpoch */
        !IS_ELIGIBLE(self) ->
        learn_epoch(self, catalog_epoch);
        boot_epoch[self] = catalog_epoch;
        disk[self].confirmation_needed = false
    }
    :: d_step { /* EpochSurvey */
        !IS_EPOCH_CONFIRMED(self) ->
        result = true;
        for (i : 0 .. NODE_COUNT - 1) {
#ifdef BUG_SURVEY_MEMBERS_ONLY
            result = result && (disk[i].epoch <= disk[self].epoch || !IS_MEMBER(i, disk[self].epoch))
#else
            result = result && disk[i].epoch <= disk[self].epoch
#endif
        }
        process[self].survey_complete = result
    }

    :: d_step { fault_count < FAULT_COUNT -> restart_process(self) }
    :: d_step { /* A power loss: a primary sends an entry before it has synced it. */
        fault_count < FAULT_COUNT && process[self].role == PRIMARY && disk[self].commit_index < disk[self].length ->
        truncate_log(self, disk[self].length - 1);
        restart_process(self)
    }
    :: atomic { /* An old or empty disk, with or without a reboot */
        fault_count < FAULT_COUNT && HAS_SURVIVOR(self) ->
        d_step {
            rolled_back_nodes = rolled_back_nodes | BIT(self);
            restart_process(self);
            roll_back_disk(self, disk[self].length)
        }
        do
        :: d_step { disk[self].length > 0 -> roll_back_disk(self, disk[self].length - 1) }
        :: boot_epoch[self] = 0; break
        :: break
        od
    }
    od
}

#define peer ((self + _pid / NODE_COUNT) % NODE_COUNT)
#define IS_FOLLOWED (process[self].role == PRIMARY && process[peer].role == BACKUP \
    && disk[peer].promised_term == disk[self].promised_term && (process[self].restarted_followers & BIT(peer)) == 0)

/* The messages of one node to one peer. Each exchange begins with the epochs, so it continues only if they are equal. */
active [NODE_COUNT * (NODE_COUNT - 1)] proctype Link() {
end:
    do
    :: d_step { /* A probe's answer or a Reject */
        disk[peer].promised_term > disk[self].promised_term && disk[peer].epoch == disk[self].epoch &&
            IS_MEMBER(self, disk[self].epoch) && term_count < TERM_COUNT ->
        promise_term(self, disk[peer].promised_term)
    }
    :: d_step { /* A sealing probe */
        process[self].role == CANDIDATE && disk[peer].epoch == disk[self].epoch &&
            disk[peer].promised_term <= disk[self].promised_term && IS_HOLDER(peer, disk[self].epoch) ->
        promise_term(peer, disk[self].promised_term);
        if
        :: POSITION(peer) <= POSITION(self) -> add_witness(self, peer); try_takeover(self)
        :: else
        fi
    }
    :: d_step { /* Lead */
        process[self].role == PRIMARY && disk[peer].epoch == disk[self].epoch && IS_MEMBER(peer, disk[self].epoch) &&
            disk[peer].promised_term <= disk[self].promised_term ->
        common_index = 0;
        for (i : 1 .. disk[peer].length) { common_index = (disk[peer].log[i] == disk[self].log[i] -> i : common_index) }
        if
        :: common_index >= disk[peer].commit_index ->
            promise_term(peer, disk[self].promised_term);
            end_role(peer);
            process[peer].role = BACKUP;
            truncate_log(peer, common_index);
            /* A newcomer: the epoch is in its first term, and the previous set lacks the peer. */
            result = disk[self].epoch > 1 && !IS_MEMBER(peer, disk[self].epoch - 1) &&
                EPOCH_OF(disk[self].log[process[self].term_start_index - 1]) < disk[self].epoch;
            disk[peer].confirmation_needed =
                disk[peer].confirmation_needed || (common_index < disk[self].commit_index && !result)
        :: else
        fi
    }
    :: d_step { /* Follow, Append or Install, the sync, and Acknowledge, on which the primary acts after any delay */
        IS_FOLLOWED && process[self].acknowledged_index[peer] < disk[self].length ->
        process[self].followers = process[self].followers | BIT(peer);
        if
        :: process[self].confirmation_index == 0 && (process[self].followers | BIT(self)) == members[disk[self].epoch] ->
            append_entry(self, disk[self].promised_term);
            process[self].confirmation_index = disk[self].length
        :: else
        fi;
        if
        :: disk[peer].length < disk[self].length ->
            new_term = disk[self].log[disk[peer].length + 1];
            append_entry(peer, new_term)
        :: else
        fi;
        if
        :: IS_ELIGIBLE(peer) && disk[peer].length >= process[self].term_start_index ->
#ifdef BUG_ACKNOWLEDGE_BEFORE_SYNC
            process[self].acknowledged_index[peer] = disk[self].length
#else
            process[self].acknowledged_index[peer] = disk[peer].length
#endif
        :: else
        fi
    }
    :: d_step { /* Commit. The backup's commit index stays behind, as if no checkpoint had been written. */
        IS_FOLLOWED && disk[self].commit_index >= process[self].term_start_index && term_count < TERM_COUNT ->
        process[peer].trusted = true
    }
    od
}

package org.australis.ingest.log;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongConsumer;
import org.australis.core.io.Scheduler;

/** Group commit: one round of syncs at a time serves all requests that were made before it began. */
final class GroupSync {
    private final Scheduler scheduler;
    private final Runnable roundStarter;
    private final LongConsumer roundFinisher;
    private final SequencedSet<Long> outstandingSequences = new LinkedHashSet<>();
    private Set<Runnable> waitingCallbacks = new LinkedHashSet<>();
    private List<Runnable> roundCallbacks = List.of();
    private boolean roundScheduled;
    private long nextSequence;
    /** The current round waits for the syncs before this one. */
    private long roundEndSequence;

    private long writtenIndex;
    private long roundIndex;
    private long syncedIndex;
    private boolean closed;

    /** {@code roundStarter} syncs the file that is being appended to, with a callback from {@link #trackSync}.
     * {@code roundFinisher} receives the last durable index before a round ends, and again after any sync that it starts.
     */
    GroupSync(Scheduler scheduler, Runnable roundStarter, LongConsumer roundFinisher) {
        this.scheduler = scheduler;
        this.roundStarter = roundStarter;
        this.roundFinisher = roundFinisher;
    }

    long getSyncedIndex() {
        return syncedIndex;
    }

    /** Records the index of the last entry after an append or a truncation. */
    void setWrittenIndex(long index) {
        writtenIndex = index;
        roundIndex = Math.min(roundIndex, index);
        syncedIndex = Math.min(syncedIndex, index);
    }

    /** Returns the callback for one file sync. Every round waits for it, except one that is already limited. */
    Runnable trackSync() {
        long sequence = nextSequence++;
        outstandingSequences.add(sequence);
        return () -> finishSync(sequence);
    }

    /**
     * Declares that the tracked syncs cover the current round. Otherwise it would not end while chunks are sealed faster
     * than they are synced.
     */
    void limitRound() {
        roundEndSequence = nextSequence;
    }

    /** Calls back when all earlier changes are durable. A callback that is already waiting runs once. */
    void request(Runnable callback) {
        waitingCallbacks.add(callback);
        scheduleRound();
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
    }

    private void scheduleRound() {
        if (!roundScheduled && roundCallbacks.isEmpty() && !waitingCallbacks.isEmpty()) {
            roundScheduled = true;
            scheduler.execute(this::startRound);
        }
    }

    private void startRound() {
        roundScheduled = false;
        if (!closed) {
            roundCallbacks = List.copyOf(waitingCallbacks);
            waitingCallbacks = new LinkedHashSet<>();
            roundIndex = writtenIndex;
            roundEndSequence = Long.MAX_VALUE;
            roundStarter.run();
        }
    }

    private void finishSync(long sequence) {
        outstandingSequences.remove(sequence);
        if (closed || roundCallbacks.isEmpty() || isRoundSyncing()) {
            return;
        }
        long priorSequence = nextSequence;
        roundFinisher.accept(roundIndex);
        if (nextSequence > priorSequence) {
            limitRound();
        }
        if (!isRoundSyncing()) {
            List<Runnable> callbacks = roundCallbacks;
            roundCallbacks = List.of();
            syncedIndex = roundIndex;
            scheduleRound();
            callbacks.forEach(Runnable::run);
        }
    }

    private boolean isRoundSyncing() {
        return !outstandingSequences.isEmpty() && outstandingSequences.getFirst() < roundEndSequence;
    }
}

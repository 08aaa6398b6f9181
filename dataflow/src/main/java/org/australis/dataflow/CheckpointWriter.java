package org.australis.dataflow;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.step.WorkerSlots;
import org.australis.engine.Pipeline;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.RetentionHorizon;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Schedules the checkpoints of one replica, saves one at a time, and decides how much output each retains. */
final class CheckpointWriter {
    static final long PERIOD_NANOS = 10 * Timestamps.SECOND;
    private static final long EXPIRY_CHECK_PERIOD_NANOS = PERIOD_NANOS / 5;

    private final Endpoint endpoint;
    private final WorkerSlots largeStepSlots;
    private final StateCopyQueue.Reservation reservation;
    private final ReplicaStore store;
    private final ConsumerCheckpoints consumerCheckpoints;
    private final ReaderLeases readerLeases;
    private final DeployedQuery query;
    private final QueryPlan.StageInput step;
    private final RetentionHorizon retentionHorizon;
    private final long startNanos;

    private long savedCursor;
    private long dueNanos;
    private long minPeriodNanos;
    private long nextExpiryCheckNanos = Long.MIN_VALUE;
    private boolean mayLackLeases;
    private boolean isSaving;
    private @Nullable Checkpoint unsavedCopy;

    CheckpointWriter(
            ReplicaServices services,
            ReplicaStore store,
            DeployedQuery query,
            QueryPlan.StageInput step,
            long savedCursor) {
        endpoint = services.endpoint();
        largeStepSlots = services.largeStepSlots();
        reservation = services.stateCopies().createReservation(StateCopyQueue.Purpose.CHECKPOINT);
        this.store = store;
        consumerCheckpoints = services.consumerCheckpoints();
        readerLeases = services.readerLeases();
        this.query = query;
        this.step = step;
        retentionHorizon = new RetentionHorizon(
                endpoint.environment().clock(), query.getEntry().retentionNanos());
        this.savedCursor = savedCursor;
        startNanos = endpoint.monotonicNanos();
        consumerCheckpoints.recordLocalCheckpoint(store.getFragmentId(), savedCursor);
        dueNanos = endpoint.monotonicNanos() + endpoint.environment().random().nextLong(PERIOD_NANOS);
    }

    long getSavedCursor() {
        return savedCursor;
    }

    boolean isSaving() {
        return isSaving;
    }

    @Nullable
    Checkpoint readCheckpoint() {
        return store.readCheckpoint();
    }

    long readCheckpointSize() {
        return store.readCheckpointSize();
    }

    /** Keeps a peer's state that a stopped replica saves without loading it. */
    void setUnsavedCopy(@Nullable Checkpoint copy) {
        unsavedCopy = copy;
    }

    boolean hasUnsavedCopy() {
        return unsavedCopy != null;
    }

    @Nullable
    Checkpoint takeUnsavedCopy() {
        Checkpoint copy = unsavedCopy;
        unsavedCopy = null;
        return copy;
    }

    /** Trims nothing until each lease that another replica or an earlier process has granted is renewed here, or has expired. */
    void waitForUnknownLeases() {
        mayLackLeases = true;
    }

    /** Makes the next checkpoint due at once. */
    void requestCheckpoint() {
        dueNanos = 0;
    }

    /**
     * If a checkpoint is due, runs {@code saver} once the node has the memory. That must lead to {@link #saveCheckpoint}
     * or {@link #cancelSave}. A replica that {@code isFinished} needs one more to free the files of its state.
     */
    void beginSaveIfDue(long stableFrontier, boolean isFinished, LongSupplier stateSizer, Runnable saver) {
        boolean hasChanged = stableFrontier > savedCursor || (isFinished && store.hasSavedFiles());
        if (isSaving || !(hasChanged ? isDue(stableFrontier) : pollExpiredOutput())) {
            return;
        }
        isSaving = true;
        reservation.acquireMemory(stateSizer, saver);
    }

    /** Postpones regular checkpoints until about {@code periodNanos} after the last one, on the clock or in event time. */
    void setMinPeriod(long periodNanos) {
        // Replicas that were created together would otherwise stay in phase.
        minPeriodNanos = periodNanos
                - periodNanos / 512 * Math.floorMod(store.getFragmentId().hashCode() * 157, 256);
    }

    private boolean isDue(long stableFrontier) {
        long nowNanos = endpoint.monotonicNanos();
        return nowNanos >= dueNanos
                && (dueNanos == 0
                        || nowNanos - dueNanos >= minPeriodNanos - PERIOD_NANOS
                        || (savedCursor != Timestamps.BEGINNING
                                && stableFrontier >= Timestamps.add(savedCursor, 2 * minPeriodNanos)));
    }

    /** Starts a save that waits for memory. */
    void skipQueue() {
        reservation.skipQueue();
    }

    /** Returns whether a record without new output can be trimmed, for example because its readers have advanced. */
    private boolean pollExpiredOutput() {
        if (query.getEntry().retentionNanos() == Timestamps.END
                || endpoint.monotonicNanos() < nextExpiryCheckNanos
                || query.findConsumerStage(step) >= 0) {
            return false;
        }
        boolean hasExpiredOutput = Math.min(savedCursor, findNeededFrom(0, savedCursor))
                > store.getOutputs().getFirst().getRetainedFrom();
        nextExpiryCheckNanos = endpoint.monotonicNanos()
                + (hasExpiredOutput ? Math.max(PERIOD_NANOS, minPeriodNanos) : EXPIRY_CHECK_PERIOD_NANOS);
        return hasExpiredOutput;
    }

    void cancelSave() {
        isSaving = false;
        releaseMemory();
    }

    void releaseMemory() {
        reservation.releaseMemory();
    }

    /** Returns the time up to which the output is durable. After a stop, that can be beyond the checkpoint. */
    long getDurableEnd() {
        return Math.max(savedCursor, store.getSavedOutputEnd());
    }

    /** Makes the output before {@code end} durable without a state. No save may be in progress. */
    void saveOutputEnd(long end, Consumer<RuntimeException> failureListener) {
        if (end > getDurableEnd()) {
            isSaving = true;
            Futures.addCallbacks(store.saveOutputEnd(end), _ -> isSaving = false, failureListener::accept);
        }
    }

    /** Encodes a fork of a usable {@code state} outside the event loop. The checkpoint retains no output. */
    CompletableFuture<Checkpoint> encodeState(StableState state, boolean isFinished, long digest, long scanErrorCount) {
        long cursor = state.getCursor();
        if (isFinished) {
            return CompletableFuture.completedFuture(
                    new Checkpoint(cursor, digest, scanErrorCount, List.of(), ChunkedBytes.EMPTY));
        }
        Pipeline fork = state.getPipeline().fork();
        Supplier<Checkpoint> encoder = () -> Checkpoint.encodePipeline(fork, cursor, digest, scanErrorCount);
        return state.getStateBytes() > endpoint.capacities().getFragmentQuotaBytes() / 4
                ? largeStepSlots.runInSlot(endpoint.monotonicNanos(), false, encoder)
                : endpoint.scheduler().offload(encoder);
    }

    /** Saves {@code state} with the output that is still needed. */
    void saveCheckpoint(Checkpoint state, LongConsumer savedListener, Consumer<RuntimeException> failureListener) {
        long cursor = state.cursor();
        List<Long> retainedFrom = new ArrayList<>();
        for (Feed feed : store.getOutputs()) {
            retainedFrom.add(
                    Math.max(feed.getRetainedFrom(), Math.min(cursor, findNeededFrom(retainedFrom.size(), cursor))));
        }
        Futures.addCallbacks(
                store.save(state.withRetainedFrom(retainedFrom)),
                _ -> {
                    isSaving = false;
                    releaseMemory();
                    savedCursor = cursor;
                    consumerCheckpoints.recordLocalCheckpoint(store.getFragmentId(), cursor);
                    dueNanos = endpoint.monotonicNanos() + PERIOD_NANOS;
                    savedListener.accept(cursor);
                },
                error -> {
                    releaseMemory();
                    failureListener.accept(error);
                });
    }

    /** Returns the start of the output that consumers or the record still need. */
    private long findNeededFrom(int partition, long cursor) {
        int consumerStage = query.findConsumerStage(step);
        if (consumerStage >= 0) {
            return consumerCheckpoints.findOldest(query, consumerStage, partition);
        }
        return Math.min(
                findRetentionStart(store.getOutputs().get(partition), cursor),
                mayLackLeases && endpoint.monotonicNanos() - startNanos < ReaderLeases.LEASE_NANOS
                        ? Timestamps.BEGINNING
                        : readerLeases.findOldestPosition(query.getEntry().id()));
    }

    private long findRetentionStart(Feed record, long cursor) {
        return cursor == Timestamps.END || query.hasUnfinishedPredecessor() || query.hasUnfinishedContinuation()
                ? Timestamps.BEGINNING
                : retentionHorizon.advanceHorizon(
                        cursor,
                        endpoint.environment().clock().wallNanos(),
                        record.getRetainedFrom(),
                        (span, callback) -> RecordRowTimes.findRowTime(record, span, callback));
    }
}

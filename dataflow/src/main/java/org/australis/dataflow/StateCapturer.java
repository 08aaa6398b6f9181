package org.australis.dataflow;

import java.util.Collections;
import java.util.function.Consumer;
import org.australis.core.io.Futures;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.stage.StageRun;
import org.jspecify.annotations.Nullable;

/** Captures a replica's stable state between two steps: for its checkpoints, which it reports to the producers, and for its peers. */
final class StateCapturer {
    private final ReplicaLifecycle lifecycle;
    private final StateLoader loader;
    private final ReplicaOutput output;
    private final CheckpointWriter checkpoints;
    private boolean mayHaveStaleReport;

    StateCapturer(ReplicaLifecycle lifecycle, StateLoader loader, ReplicaOutput output, CheckpointWriter checkpoints) {
        this.lifecycle = lifecycle;
        this.loader = loader;
        this.output = output;
        this.checkpoints = checkpoints;
        mayHaveStaleReport = !output.isFirstRun();
    }

    /** Starts a checkpoint that is due. A stopped replica then frees its state, so it takes no turn, and makes the rest of its output durable. */
    void poll() {
        if (isRunning() || checkpoints.hasUnsavedCopy() || isStateUsable()) {
            checkpoints.beginSaveIfDue(
                    lifecycle.getStableFrontier(),
                    isFinished(),
                    this::getStateBytes,
                    () -> runWithStableState(this::saveCheckpoint));
        }
        if (isRunning()) {
            return;
        }
        if (checkpoints.isSaving()) {
            checkpoints.skipQueue();
        } else if (!isClosed()) {
            if (!isFinished()) {
                lifecycle.getState().stableState().discard();
            }
            checkpoints.saveOutputEnd(lifecycle.getLoggedFrontier(), lifecycle::onFailure);
        }
    }

    void close() {
        checkpoints.releaseMemory();
    }

    /** A replica that may have lost its state overrides the reports of its earlier run, which the ingest members still pass on. */
    void repeatCheckpointReport() {
        if (mayHaveStaleReport || !output.getFinality().isFinal(lifecycle.getLoggedFrontier())) {
            reportCheckpoint(checkpoints.getSavedCursor());
        }
    }

    /** Returns the time up to which the output is durable, and the state too unless the replica has stopped. */
    long getDurableEnd() {
        return isRunning() || checkpoints.hasUnsavedCopy() ? checkpoints.getSavedCursor() : checkpoints.getDurableEnd();
    }

    /** Returns whether this replica has a later state than the peer or, if it has stopped, more output. */
    boolean isAheadOf(ReplicaUpload.Request peer) {
        if (!isRunning()) {
            return checkpoints.getSavedCursor() > peer.cursor()
                    || lifecycle.getLoggedFrontier() > Collections.min(peer.outputEnds());
        }
        return (peer.needsCheckpointAhead() ? checkpoints.getSavedCursor() : lifecycle.getStableFrontier())
                > peer.cursor();
    }

    /** Returns the time up to which a peer copies the output together with {@code state}. */
    long findUploadEnd(Checkpoint state) {
        return isRunning() ? state.cursor() : lifecycle.getLoggedFrontier();
    }

    /** Passes the latest intact state to {@code consumer} once {@code reservation} is granted, or null if the replica restarts first. */
    void captureState(StateCopyQueue.Reservation reservation, Consumer<@Nullable Checkpoint> consumer) {
        lifecycle.runGuardedTask(() -> {
            long savedBytes = isRunning() ? 0 : checkpoints.readCheckpointSize();
            reservation.acquireMemory(() -> Math.max(savedBytes, getStateBytes()), () -> copyState(consumer));
        });
    }

    /** Passes the stable state to {@code reader} between two steps, or null if it is not usable. The reader must not retain it. */
    void readStableState(Consumer<@Nullable StableState> reader) {
        runWithStableState(
                () -> reader.accept(isStateUsable() ? lifecycle.getState().stableState() : null));
    }

    private long getStateBytes() {
        return lifecycle.getState().stableState().getStateBytes();
    }

    private void copyState(Consumer<@Nullable Checkpoint> consumer) {
        runWithStableState(() -> {
            if (isStateUsable()) {
                encodeState(state -> consumer.accept(state == null ? null : retainAllOutput(state)));
                return;
            }
            Checkpoint state = null;
            try {
                state = isClosed() || isRunning() ? null : retainAllOutput(readSavedState());
            } finally {
                consumer.accept(state);
            }
        });
    }

    private Checkpoint readSavedState() {
        Checkpoint saved = checkpoints.readCheckpoint();
        if (saved != null) {
            return saved;
        }
        StableState empty = loader.createIndependentState();
        return Checkpoint.encodePipeline(empty.getPipeline(), empty.getCursor(), 0, 0);
    }

    private Checkpoint retainAllOutput(Checkpoint state) {
        return state.withRetainedFrom(output.getFeeds().stream()
                .map(feed -> Math.min(feed.getRetainedFrom(), lifecycle.getStableFrontier()))
                .toList());
    }

    private void saveCheckpoint() {
        Checkpoint unsavedCopy = checkpoints.takeUnsavedCopy();
        if (unsavedCopy != null && !isFinished()) {
            saveState(unsavedCopy);
        } else if (isStateUsable()) {
            encodeState(this::saveState);
        } else {
            checkpoints.cancelSave();
        }
    }

    private void saveState(@Nullable Checkpoint state) {
        if (state == null) {
            checkpoints.cancelSave();
            return;
        }
        checkpoints.saveCheckpoint(
                state,
                cursor -> {
                    mayHaveStaleReport = false;
                    reportCheckpoint(cursor);
                },
                lifecycle::onFailure);
    }

    /** Passes the present state to {@code consumer} once it is encoded, or null if that fails or the replica closes first. */
    private void encodeState(Consumer<@Nullable Checkpoint> consumer) {
        Futures.addCallbacks(
                checkpoints.encodeState(
                        lifecycle.getState().stableState(),
                        isFinished(),
                        output.getDigest().getValue(),
                        output.getScanErrorCount()),
                state -> lifecycle.runGuardedTask(() -> consumer.accept(isClosed() ? null : state)),
                error -> {
                    consumer.accept(null);
                    lifecycle.onFailure(error);
                });
    }

    private void reportCheckpoint(long cursor) {
        StageRun run = lifecycle.findRun();
        if (run != null) {
            run.reportCheckpoint(cursor);
        }
    }

    /** {@code task} must check {@link #isStateUsable}. */
    private void runWithStableState(Runnable task) {
        StageRun run = lifecycle.findRun();
        if (run == null) {
            lifecycle.runGuardedTask(task);
        } else {
            run.runWithStableState(() -> lifecycle.runGuardedTask(task));
        }
    }

    /** After a failure, the pipeline may be in the middle of a step, or its last output may not have been logged. */
    private boolean isStateUsable() {
        ReplicaState state = lifecycle.getState();
        return !isClosed()
                && !(state instanceof ReplicaState.Running(StageRun run) && run.isStepRunning())
                && state.stableState().isUsable()
                && output.getLogEnd() >= lifecycle.getStableFrontier();
    }

    private boolean isClosed() {
        return lifecycle.getState() instanceof ReplicaState.Closed;
    }

    private boolean isRunning() {
        return lifecycle.getState() instanceof ReplicaState.Running;
    }

    private boolean isFinished() {
        return lifecycle.getState() instanceof ReplicaState.Finished;
    }
}

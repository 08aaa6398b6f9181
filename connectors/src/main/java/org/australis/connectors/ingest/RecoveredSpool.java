package org.australis.connectors.ingest;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The open spool of an ended run. Its source sends the segments again, and the run that has opened it takes the held rows. */
final class RecoveredSpool {
    final RunDirectory directory;
    final Source source;
    final CompletableFuture<Void> completion;
    RunDirectory.@Nullable InputState inputState;
    /** The rows that no segment has and that this run has not taken, by stream. */
    final Map<String, Batch> heldRows;
    /** The end of all held rows, including the taken ones. */
    private long heldEnd;

    RecoveredSpool(RunDirectory directory, Source source, Map<String, Batch> heldRows) {
        this.directory = directory;
        this.source = source;
        this.heldRows = heldRows;
        completion = source.getRecoveryCompletion();
        inputState = directory.readInputState();
        heldEnd = streamHeldTimes().map(time -> time + 1).max().orElse(Timestamps.BEGINNING);
    }

    /** Returns the time of the earliest row that is not taken, or END. */
    long findHeldStart() {
        return streamHeldTimes().min().orElse(Timestamps.END);
    }

    boolean hasFailure(RunDirectory.Failure failure) {
        return inputState != null && inputState.failure() == failure;
    }

    /** Stores that no run may send the held rows. */
    void markCorrected() {
        RunDirectory.InputState state = Objects.requireNonNull(inputState);
        inputState = new RunDirectory.InputState(
                state.firstRowTime(),
                state.firstRowHash(),
                state.hasMarkers(),
                RunDirectory.Failure.CORRECTED,
                state.pipeId());
        directory.storeInputState(inputState);
    }

    /** Moves the held rows to the file of rejected rows. */
    void rejectHeldRows(IngestProgress progress, String cause) {
        if (!heldRows.isEmpty()) {
            progress.storeRejectedRows(Batch.concatenate(List.copyOf(heldRows.values())), cause);
            source.releaseHeldRows(Timestamps.END);
            source.sync();
            heldRows.clear();
            heldEnd = Timestamps.BEGINNING;
        }
    }

    boolean isAcknowledged() {
        return completion.state() == Future.State.SUCCESS;
    }

    /** Returns whether the spool has nothing left, given that the taken rows before {@code sentTime} are in segments. */
    boolean isFinished(long sentTime) {
        return isAcknowledged() && heldRows.isEmpty() && heldEnd <= sentTime;
    }

    private LongStream streamHeldTimes() {
        return heldRows.values().stream().flatMapToLong(rows -> Arrays.stream(rows.times(), 0, rows.rowCount()));
    }
}

package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The open spool of an ended run. Its source sends the segments again, and the run that has opened it takes the held rows of its streams. */
final class RecoveredSpool {
    final RunDirectory directory;
    final Source source;
    final RunDirectory.InputState inputState;
    final @Nullable InputCursor cursor;
    final StartRecorder.@Nullable RunStart start;
    final CompletableFuture<Void> completion;

    /** The rows that no segment has and that this run has not taken, by stream. */
    final Map<String, Batch> heldRows = new HashMap<>();

    /** The nanosecond after the latest held row of any stream. */
    final long heldEnd;

    private final Map<String, Long> startBoundaries;

    /** The nanosecond after the latest taken row. */
    long takenEnd = Timestamps.BEGINNING;

    RecoveredSpool(RunDirectory directory, Source source) {
        this.directory = directory;
        this.source = source;
        completion = source.getRecoveryCompletion();
        heldEnd = findRowsEnd(source.getRecovery().heldRows());
        inputState = directory.readInputState();
        startBoundaries = directory.readStartBoundaries();
        start = directory.readRunStart();
        cursor = source.getRecovery().cursor().isEmpty()
                ? null
                : InputCursor.decodeCursor(source.getRecovery().cursor());
    }

    /** Returns those of a stream's held {@code rows} that are in no segment or file. The runs of this machine have passed it to {@code sentBoundary}. */
    Batch selectUnsentRows(String stream, Batch rows, long sentBoundary) {
        long segmentsEnd = source.getRecovery().boundaries().getOrDefault(stream, Timestamps.BEGINNING);
        long startBoundary = startBoundaries.getOrDefault(stream, Timestamps.BEGINNING);
        long[] times = rows.times();
        return SegmentCutter.selectRows(
                rows,
                IntArrayList.toList(IntStream.range(0, rows.rowCount())
                        .filter(row -> times[row] >= sentBoundary
                                || (times[row] >= segmentsEnd && times[row] < startBoundary))));
    }

    /** The rows stay in the spool until a boundary has passed them, so a crash of this run leaves them to the next. */
    Batch takeHeldRows(String stream) {
        Batch rows = Objects.requireNonNullElse(heldRows.remove(stream), Batch.EMPTY);
        takenEnd = Math.max(takenEnd, findRowsEnd(rows));
        return rows;
    }

    /** Returns the end of the last segment of each stream. After a gap, one that only repeats a span may still be refused, so it does not name the input. */
    Map<String, StreamHistory> listHistories() {
        Map<String, Long> repeatedEnds = cursor == null || cursor.followsGap() ? startBoundaries : Map.of();
        return source.getRecovery().boundaries().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        entry -> new StreamHistory(
                                entry.getValue(),
                                List.of(),
                                entry.getValue() > repeatedEnds.getOrDefault(entry.getKey(), Timestamps.BEGINNING)
                                        ? inputState.inputId()
                                        : null)));
    }

    /** Returns the time before which the input may lack rows that no segment or gap of it has passed, or BEGINNING. */
    long findGapEnd(boolean hasExtendedStream) {
        if (cursor == null) {
            return Timestamps.BEGINNING;
        }
        DisorderFilter.State times = cursor.state().times();
        long end = !times.lostSpans().isEmpty()
                ? times.lostSpans().getLast().to()
                : cursor.followsGap() && !hasExtendedStream ? times.precedingRowsEnd() : Timestamps.BEGINNING;
        return end == Timestamps.END ? heldEnd : end;
    }

    /** Returns whether the run has ended before a primary had compared its repeated rows of some stream. A later segment shows that one had. */
    boolean hasPendingComparison() {
        return start != null
                && start.comparedStreams().stream().anyMatch(stream -> {
                    List<Span> spans = source.getRecovery().pendingSpans().getOrDefault(stream, List.of());
                    long boundary =
                            Objects.requireNonNull(start.boundariesByStream().get(stream));
                    return !spans.isEmpty() && spans.stream().allMatch(span -> span.from() < boundary);
                });
    }

    boolean isAcknowledged() {
        return completion.state() == Future.State.SUCCESS;
    }

    /** Returns whether the spool has nothing left, given that the taken rows before {@code sentTime} are in segments or files. */
    boolean isFinished(long sentTime) {
        return isAcknowledged() && heldRows.isEmpty() && takenEnd <= sentTime;
    }

    static long findRowsEnd(Batch rows) {
        return Arrays.stream(rows.times(), 0, rows.rowCount())
                .map(time -> time + 1)
                .reduce(Timestamps.BEGINNING, Math::max);
    }
}

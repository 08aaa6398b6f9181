package org.australis.connectors.kafka;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.connectors.input.RowChunk;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;

/**
 * A first pass over the records before a boundary of the clock. It finds the earliest row after each offset, so that the second pass can
 * advance the boundary within a long backlog and make no row late.
 */
final class BacklogScan {
    /** The earliest time of the rows from {@code firstOffset} to the next part. */
    private record Part(long firstOffset, CompletableFuture<Long> earliestTime) {}

    private final PartitionCheckpoint.ClockBoundary end;
    private final long startBoundary;
    private final List<Part> parts = new ArrayList<>();

    /** The rows before {@code startBoundary} are late in any case, and so are those after {@code end} that precede its time. */
    BacklogScan(long startBoundary, PartitionCheckpoint.ClockBoundary end) {
        this.startBoundary = startBoundary;
        this.end = end;
    }

    /** Adds the next records. The result completes once their rows are no longer needed. */
    CompletableFuture<?> addRecords(long firstOffset, CompletableFuture<RowChunk> conversion) {
        CompletableFuture<Long> earliestTime = conversion.thenApply(chunk -> findEarliestTime(chunk.getRows()));
        parts.add(new Part(firstOffset, earliestTime));
        return earliestTime;
    }

    /** Returns the boundaries that hold from offsets after {@code lastLossOffset} on, in offset order. A lost row may have had any time. */
    List<PartitionCheckpoint.ClockBoundary> computeBoundaries(long lastLossOffset) {
        List<PartitionCheckpoint.ClockBoundary> boundaries = new ArrayList<>();
        long time = end.time();
        for (Part part : parts.reversed()) {
            time = Math.min(time, part.earliestTime().join());
            if (part.firstOffset() > lastLossOffset) {
                boundaries.add(new PartitionCheckpoint.ClockBoundary(part.firstOffset(), time));
            }
        }
        return boundaries.reversed();
    }

    private long findEarliestTime(Batch rows) {
        return Arrays.stream(rows.times(), 0, rows.rowCount())
                .filter(time -> time >= startBoundary)
                .min()
                .orElse(Timestamps.END);
    }
}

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

    private final long startBoundary;
    private final List<Part> parts = new ArrayList<>();

    /** The rows before {@code startBoundary} are late in any case. */
    BacklogScan(long startBoundary) {
        this.startBoundary = startBoundary;
    }

    /** Adds the next records. The result completes once their rows are no longer needed. */
    CompletableFuture<?> addRecords(long firstOffset, CompletableFuture<RowChunk> conversion) {
        CompletableFuture<Long> earliestTime = conversion.thenApply(chunk -> findEarliestTime(chunk.getRows()));
        parts.add(new Part(firstOffset, earliestTime));
        return earliestTime;
    }

    /** Returns the boundaries that hold from offsets after {@code lastLossOffset} on, in offset order. A lost row may have had any time, and a row after {@code end} is late if it precedes its time. */
    List<PartitionCheckpoint.ClockBoundary> computeBoundaries(
            PartitionCheckpoint.ClockBoundary end, long lastLossOffset) {
        List<PartitionCheckpoint.ClockBoundary> boundaries = new ArrayList<>();
        long time = end.time();
        for (Part part : parts.reversed()) {
            if (part.firstOffset() >= end.offset()) {
                continue;
            }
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

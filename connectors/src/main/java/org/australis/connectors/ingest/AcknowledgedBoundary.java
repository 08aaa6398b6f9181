package org.australis.connectors.ingest;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;

/**
 * Finds the latest boundary before which every segment is acknowledged, and stores it. Acknowledgements arrive in any
 * order.
 */
final class AcknowledgedBoundary {
    private final BoundaryFile file;
    private final Deque<Step> steps = new ArrayDeque<>();
    private long boundary = Timestamps.BEGINNING;
    private long storedBoundary = Timestamps.BEGINNING;

    private record Update(List<String> streams, StreamHistory history) {}

    private record Step(long to, List<Update> updates, CompletableFuture<Void> acknowledgement) {}

    AcknowledgedBoundary(BoundaryFile file) {
        this.file = file;
    }

    /** Adds the segments that take all streams to the next boundary, {@code to}. The input has no row before {@code inputStart}. */
    void addSegments(
            long to,
            List<SegmentCutter.Segment> segments,
            long inputStart,
            List<CompletableFuture<Void>> acknowledgements) {
        steps.add(new Step(
                to,
                segments.stream()
                        .map(segment -> createUpdate(segment, inputStart))
                        .toList(),
                CompletableFuture.allOf(acknowledgements.toArray(CompletableFuture<?>[]::new))));
    }

    /** Releases the acknowledged segments. It does no I/O. */
    void advanceBoundary() {
        while (!steps.isEmpty() && steps.getFirst().acknowledgement().state() == Future.State.SUCCESS) {
            Step step = steps.removeFirst();
            step.updates().forEach(update -> file.addUpdate(update.streams(), update.history()));
            boundary = step.to();
        }
    }

    void storeBoundary() {
        advanceBoundary();
        file.syncUpdates();
        storedBoundary = boundary;
    }

    long getStoredBoundary() {
        return storedBoundary;
    }

    private static Update createUpdate(SegmentCutter.Segment segment, long inputStart) {
        // Rows that were recovered from a spool may precede inputStart.
        long emptyEnd = Math.min(
                inputStart,
                segment.rows().isEmpty() ? segment.to() : segment.rows().times()[0]);
        List<Span> emptySpans = segment.from() < emptyEnd ? List.of(new Span(segment.from(), emptyEnd)) : List.of();
        return new Update(segment.streams(), new StreamHistory(segment.to(), emptySpans));
    }
}

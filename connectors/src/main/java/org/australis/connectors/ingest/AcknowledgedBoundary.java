package org.australis.connectors.ingest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest boundary before which every segment is acknowledged, and stores it. Acknowledgements arrive in any
 * order.
 */
final class AcknowledgedBoundary {
    private final BoundaryFile file;
    private final Deque<Step> steps = new ArrayDeque<>();
    private long boundary = Timestamps.BEGINNING;
    private long storedBoundary = Timestamps.BEGINNING;

    private record Update(List<String> streams, StreamHistory history, CompletableFuture<Void> acknowledgement) {
        boolean isAcknowledged() {
            return acknowledgement.state() == Future.State.SUCCESS;
        }
    }

    private record Step(long to, List<Update> updates) {}

    AcknowledgedBoundary(BoundaryFile file) {
        this.file = file;
    }

    /** Adds the empty spans of segments that are about to be sent, and returns whether there are any. The input has no row before {@code inputStart}. */
    boolean addIntents(List<SegmentCutter.Segment> segments, long inputStart) {
        boolean hasEmptySpan = false;
        for (SegmentCutter.Segment segment : segments) {
            List<Span> emptySpans = listEmptySpans(segment, inputStart);
            if (!emptySpans.isEmpty()) {
                file.addIntent(segment.streams(), new StreamHistory(Timestamps.BEGINNING, emptySpans, null));
                hasEmptySpan = true;
            }
        }
        return hasEmptySpan;
    }

    /** Stores that an input's rows of {@code streams} before {@code to} are about to be sent, so that no later run declares their span empty. */
    void storeIntents(List<String> streams, long to, @Nullable String inputId) {
        file.addIntent(streams, new StreamHistory(to, List.of(), inputId));
        storeBoundary();
    }

    /** Stores that a gap of {@code streams} reaches {@code to}, so that it is a hole for every later run. */
    void addGap(List<String> streams, long to) {
        file.addUpdate(streams, new StreamHistory(to, List.of(), null));
    }

    /** Leaves only the acknowledged segments to be stored. Call it once every segment has an outcome. */
    void removeIntents() {
        file.removeIntents();
        steps.forEach(this::addAcknowledgedUpdates);
    }

    /** Adds the segments that take all streams to the next boundary, {@code to}. The input has no row before {@code inputStart}. */
    void addSegments(
            long to,
            List<SegmentCutter.Segment> segments,
            long inputStart,
            @Nullable String inputId,
            List<CompletableFuture<Void>> acknowledgements) {
        List<Update> updates = new ArrayList<>();
        for (SegmentCutter.Segment segment : segments) {
            StreamHistory history = new StreamHistory(segment.to(), listEmptySpans(segment, inputStart), inputId);
            updates.add(new Update(segment.streams(), history, acknowledgements.get(updates.size())));
        }
        steps.add(new Step(to, updates));
    }

    /** Releases the acknowledged segments. It does no I/O. */
    void advanceBoundary() {
        while (!steps.isEmpty() && steps.getFirst().updates().stream().allMatch(Update::isAcknowledged)) {
            Step step = steps.removeFirst();
            addAcknowledgedUpdates(step);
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

    private void addAcknowledgedUpdates(Step step) {
        step.updates().stream()
                .filter(Update::isAcknowledged)
                .forEach(update -> file.addUpdate(update.streams(), update.history()));
    }

    private static List<Span> listEmptySpans(SegmentCutter.Segment segment, long inputStart) {
        // Rows that were recovered from a spool may precede inputStart.
        long emptyEnd = Arrays.stream(segment.rows().times(), 0, segment.rows().rowCount())
                .reduce(Math.min(inputStart, segment.to()), Math::min);
        return segment.from() < emptyEnd ? List.of(new Span(segment.from(), emptyEnd)) : List.of();
    }
}

package org.australis.connectors.ingest;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.australis.core.time.Timestamps;

/** Finds the latest boundary before which every segment is acknowledged. Acknowledgements arrive in any order. */
final class AcknowledgedBoundary {
    private final Deque<Step> steps = new ArrayDeque<>();
    private long boundary = Timestamps.BEGINNING;

    private record Step(long to, CompletableFuture<Void> acknowledgement) {}

    /** Adds the segments that take all streams to the next boundary, {@code to}. */
    void addSegments(long to, List<CompletableFuture<Void>> acknowledgements) {
        steps.add(new Step(to, CompletableFuture.allOf(acknowledgements.toArray(CompletableFuture<?>[]::new))));
    }

    long findBoundary() {
        while (!steps.isEmpty() && steps.getFirst().acknowledgement().state() == Future.State.SUCCESS) {
            boundary = steps.removeFirst().to();
        }
        return boundary;
    }
}

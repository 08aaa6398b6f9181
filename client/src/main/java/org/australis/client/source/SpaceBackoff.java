package org.australis.client.source;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The segments that the primary has refused for disk space. That may last for days, and it then takes each stream in time order. So only the
 * oldest segment of each list of streams is resent periodically, and two more for each one that the primary logs.
 */
final class SpaceBackoff {
    private static final Comparator<PendingSegment> BY_START = Comparator.<PendingSegment>comparingLong(
                    segment -> segment.getExtent().from())
            .thenComparingLong(segment -> segment.id);

    private final Consumer<PendingSegment> sender;
    private final Map<List<String>, NavigableSet<PendingSegment>> segmentsByStreams = new LinkedHashMap<>();

    SpaceBackoff(Consumer<PendingSegment> sender) {
        this.sender = sender;
    }

    void addSegment(PendingSegment segment) {
        segmentsByStreams
                .computeIfAbsent(segment.streams, _ -> new TreeSet<>(BY_START))
                .add(segment);
    }

    void removeSegment(PendingSegment segment) {
        if (!segmentsByStreams.isEmpty()) {
            segmentsByStreams.computeIfPresent(segment.streams, (_, segments) -> {
                segments.remove(segment);
                return segments.isEmpty() ? null : segments;
            });
        }
    }

    /** Call it once per retry interval. */
    void resendOldestSegments() {
        List.copyOf(segmentsByStreams.keySet()).forEach(this::resendOldestSegment);
    }

    void recordLoggedSegment(PendingSegment segment) {
        if (!segmentsByStreams.isEmpty()) {
            resendOldestSegment(segment.streams);
            resendOldestSegment(segment.streams);
        }
    }

    private void resendOldestSegment(List<String> streams) {
        NavigableSet<PendingSegment> segments = segmentsByStreams.get(streams);
        if (segments != null) {
            PendingSegment oldest = segments.first();
            removeSegment(oldest);
            sender.accept(oldest);
        }
    }
}

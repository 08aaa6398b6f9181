package org.australis.dataflow.exchange;

import java.util.ArrayDeque;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Segment;

/**
 * Recent tentative segments, any of which may lose to another replica's version although it has input which that one
 * lacks. While the other replica produces, it gets that input too and revises its version. If it stops first, the
 * losing version is the only one that covers the input which is still reachable.
 */
final class RecentVersions {
    private static final long RETENTION_NANOS = 2 * Timestamps.SECOND;

    private record Entry(Segment segment, Upstream sender, long expiryNanos) {}

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    void addSegment(Segment segment, Upstream sender, long nowNanos) {
        entries.add(new Entry(segment, sender, nowNanos + RETENTION_NANOS));
    }

    /** If one of {@code upstreams} has stopped producing, removes and returns the segments of those that have not. */
    List<Segment> removeDueSegments(List<Upstream> upstreams, long nowNanos) {
        while (!entries.isEmpty() && entries.getFirst().expiryNanos() < nowNanos) {
            entries.removeFirst();
        }
        if (entries.isEmpty() || upstreams.stream().allMatch(RecentVersions::isProducing)) {
            return List.of();
        }
        List<Segment> dueSegments = entries.stream()
                .filter(entry -> isProducing(entry.sender()))
                .map(Entry::segment)
                .toList();
        entries.removeIf(entry -> isProducing(entry.sender()));
        return dueSegments;
    }

    private static boolean isProducing(Upstream upstream) {
        return upstream.isProducing(FeedReceiver.HEDGE_SILENCE_NANOS);
    }
}

package org.australis.protocol.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.Segment;

/**
 * Recent tentative segments that lost to another replica's version, although they have input which that one lacks. While
 * the other replica is reachable, it gets that input too and revises its version. If it goes silent first, the rejected
 * version is the only one that covers the input which is still reachable.
 */
final class RejectedVersions {
    private static final long RETENTION_NANOS = 2 * Timestamps.SECOND;

    private record Entry(Segment segment, Upstream sender, List<Upstream> otherSenders, long expiryNanos) {}

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    void addSegment(Segment segment, Upstream sender, List<Upstream> upstreams, long nowNanos) {
        List<Upstream> otherSenders = upstreams.stream()
                .filter(upstream -> !upstream.equals(sender) && upstream.getLiveFrontier() > segment.from())
                .toList();
        entries.add(new Entry(segment, sender, otherSenders, nowNanos + RETENTION_NANOS));
    }

    /** Removes and returns the segments whose sender is responsive while another sender of their span is silent. */
    List<Segment> removeDueSegments(long nowNanos) {
        if (entries.isEmpty()) {
            return List.of();
        }
        List<Segment> dueSegments = new ArrayList<>();
        entries.removeIf(entry -> {
            boolean isDue = isResponsive(entry.sender())
                    && !entry.otherSenders().stream().allMatch(RejectedVersions::isResponsive);
            if (isDue) {
                dueSegments.add(entry.segment());
            }
            return isDue || entry.expiryNanos() < nowNanos;
        });
        return dueSegments;
    }

    private static boolean isResponsive(Upstream upstream) {
        return upstream.isResponsive(FeedReceiver.HEDGE_SILENCE_NANOS);
    }
}

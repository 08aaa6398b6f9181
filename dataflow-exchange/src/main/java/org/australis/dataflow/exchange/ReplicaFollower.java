package org.australis.dataflow.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Lineage;
import org.australis.dataflow.feed.Overlay;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.MissingInputs;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Fills a feed with the tentative output of one replica at a time, for a consumer that must not mix {@link Lineage lineages}.
 * It keeps a copy of each replica's output, so that a change of replica also replaces the earlier spans.
 */
final class ReplicaFollower {
    /** A replica whose output arrives this much later than another's is not followed, however much more input it has. */
    private static final long MAX_LAG_NANOS = FeedReceiver.HEDGE_SILENCE_NANOS;

    private static final class Copy {
        final Upstream upstream;
        final Overlay segments;
        long end = Timestamps.BEGINNING;
        /** How much later than the first replica's the newest output has arrived. */
        long lagNanos;

        Copy(Upstream upstream, Overlay segments) {
            this.upstream = upstream;
            this.segments = segments;
            segments.allowEvictionBefore(Timestamps.END);
        }
    }

    private final Endpoint endpoint;
    private final Feed feed;
    private final String directory;
    private final Map<Upstream, Copy> copies = new LinkedHashMap<>();
    /** When the output of any replica first reached each recent end. */
    private final TreeMap<Long, Long> arrivalNanosByEnd = new TreeMap<>();

    private @Nullable Copy followed;
    private int nextCopyIndex;

    ReplicaFollower(Endpoint endpoint, Feed feed, String directory) {
        this.endpoint = endpoint;
        this.feed = feed;
        this.directory = directory;
    }

    @Nullable
    Upstream getFollowedUpstream() {
        return followed == null ? null : followed.upstream;
    }

    /** Returns the changed spans, as {@link Feed#accept} does. */
    List<Span> mergeSegment(Upstream sender, Segment received) {
        Segment segment = received.slice(feed.getStableFrontier(), Timestamps.END);
        Copy copy = copies.computeIfAbsent(
                sender,
                _ -> new Copy(
                        sender,
                        new Overlay(
                                endpoint.storage(),
                                directory + "/replica-" + nextCopyIndex++,
                                endpoint.capacities().blockBytes())));
        recordEnd(copy, segment.to());
        if (segment.isStable()) {
            return feed.accept(segment, false);
        }
        copy.segments.put(segment);
        Copy current = followed == null || feed.getLiveFrontier() <= feed.getStableFrontier() ? copy : followed;
        followed = current;
        List<Span> changedSpans = new ArrayList<>();
        if (copy.equals(current)) {
            changedSpans.addAll(feed.overwriteSpan(segment));
        } else if (extendsFeed(segment)) {
            changedSpans.addAll(feed.overwriteSpan(segment.slice(feed.getLiveFrontier(), Timestamps.END)));
        }
        for (Copy other : copies.values()) {
            if (!other.equals(current)
                    && isCurrent(other)
                    && (isOvertaken(current, other) || hasMoreInput(other, current, segment))) {
                changedSpans.addAll(followCopy(other));
                break;
            }
        }
        return changedSpans;
    }

    /** Frees obsolete segments, and changes the replica if the followed one has stopped. Returns the changed spans. */
    List<Span> pollReplicas(List<Upstream> upstreams) {
        for (Copy copy : copies.values()) {
            copy.segments.removeBefore(
                    upstreams.contains(copy.upstream)
                            ? Math.max(feed.getStableFrontier(), feed.getEvictedEnd())
                            : Timestamps.END);
        }
        copies.keySet().retainAll(upstreams);
        for (Copy other : copies.values()) {
            if (followed != null && isCurrent(other) && isOvertaken(followed, other)) {
                return followCopy(other);
            }
        }
        return List.of();
    }

    void close() {
        pollReplicas(List.of());
    }

    private List<Span> followCopy(Copy copy) {
        followed = copy;
        SpanSet changedSpans = new SpanSet();
        for (Segment segment : copy.segments.findOverlapping(feed.getStableFrontier(), Timestamps.END)) {
            feed.overwriteSpan(segment).forEach(span -> changedSpans.add(span.from(), span.to()));
        }
        return changedSpans.toList();
    }

    /** Returns whether {@code segment} continues the feed without any change of the absent input, as the followed replica probably will. */
    private boolean extendsFeed(Segment segment) {
        long end = feed.getLiveFrontier();
        Lineage lineage = segment.getLineage();
        return segment.from() <= end
                && segment.to() > end
                && lineage.findNextChange(Timestamps.subtract(end, 1)) >= segment.to()
                && feed.getLineageAtLiveFrontier().isContinuedBy(lineage, end);
    }

    private boolean isOvertaken(Copy copy, Copy other) {
        return !isCurrent(copy) && other.end > copy.end;
    }

    /** Returns whether {@code first} lacks less than {@code second} at their newest common time, or as much and less in {@code changed}. */
    private boolean hasMoreInput(Copy first, Copy second, Segment changed) {
        long end = Math.min(first.end, second.end);
        long newestDifference = compareAbsentInput(first, second, end);
        return newestDifference < 0
                || (newestDifference == 0 && compareAbsentInput(first, second, Math.min(end, changed.to())) < 0);
    }

    private long compareAbsentInput(Copy first, Copy second, long end) {
        return end <= feed.getStableFrontier() ? 0 : weighAbsentInput(first, end) - weighAbsentInput(second, end);
    }

    private static long weighAbsentInput(Copy copy, long end) {
        return copy.segments.findOverlapping(end - 1, end).stream()
                .mapToLong(segment -> MissingInputs.weighAbsentInput(segment.missing()))
                .findFirst()
                .orElse(copy.upstream.getStableFrontier() >= end ? 0 : Integer.MAX_VALUE);
    }

    private boolean isCurrent(Copy copy) {
        return copy.upstream.isProducing(FeedReceiver.HEDGE_SILENCE_NANOS)
                && Math.max(copy.lagNanos, measureLagNanos(copy.end)) <= MAX_LAG_NANOS;
    }

    private void recordEnd(Copy copy, long end) {
        long now = endpoint.monotonicNanos();
        if (arrivalNanosByEnd.isEmpty() || end > arrivalNanosByEnd.lastKey()) {
            arrivalNanosByEnd.put(end, now);
            while (measureLagNanos(arrivalNanosByEnd.firstKey()) > MAX_LAG_NANOS) {
                arrivalNanosByEnd.pollFirstEntry();
            }
        }
        if (end > copy.end) {
            copy.lagNanos = measureLagNanos(end - 1);
            copy.end = end;
        }
    }

    /** Returns for how long some replica has had output beyond {@code end}. A result above {@link #MAX_LAG_NANOS} is a lower bound. */
    private long measureLagNanos(long end) {
        Map.Entry<Long, Long> next = arrivalNanosByEnd.higherEntry(end);
        return next == null ? 0 : endpoint.monotonicNanos() - next.getValue();
    }
}

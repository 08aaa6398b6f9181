package org.australis.dataflow.head;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.ingest.log.StreamSet;

/** The live input of a head, from its arrival until its deadline. A deadline counts from the moment at which the source sent it. */
final class DeadlineQueue {
    /** By default, a table admits input that is this far ahead of the clock. */
    private static final long MAX_LEAD = 60 * Timestamps.SECOND;

    private record LiveSpan(StreamSet streams, long from, long to, long originNanos) {}

    private final OriginTimeline timeline;
    private final List<LiveSpan> arrivals = new ArrayList<>();
    private final PriorityQueue<LiveSpan> pendingSpans =
            new PriorityQueue<>(Comparator.comparingLong(LiveSpan::originNanos));

    /** The recent spans that were sent long after another source's of the same time, oldest first, and by their start. */
    private final ArrayDeque<LiveSpan> laggingSpans = new ArrayDeque<>();

    private final NavigableMap<Long, LiveSpan> laggingSpansByStart = new TreeMap<>();

    /** The start of the last live span that continued no live input. What precedes it in its streams was sent as backlog. */
    private long backlogEnd = Timestamps.BEGINNING;

    DeadlineQueue(long deadlineNanos) {
        timeline = new OriginTimeline(deadlineNanos);
    }

    /** Returns the origins of the input as of the last {@link #reportInput}. */
    OriginTimeline getTimeline() {
        return timeline;
    }

    /** Like {@link OriginTimeline#findOrigin}, but prefers the origin of a lagging source, for which a trailing lane has waited. */
    long findLastOrigin(long time) {
        Map.Entry<Long, LiveSpan> lagging = laggingSpansByStart.floorEntry(time);
        return lagging != null && lagging.getValue().to() > time
                ? lagging.getValue().originNanos()
                : timeline.findOrigin(time);
    }

    /**
     * Returns the start of the input that was sent after {@code originNanos}, or {@code Timestamps.END} if none is recent. That of a source
     * behind another counts if it lags by less than {@link #MAX_LEAD}.
     */
    long findStartOfInputAfter(long originNanos) {
        long leadingStart = timeline.findLastSentBy(timeline.getLiveFrom(), originNanos);
        return laggingSpans.stream()
                .filter(span ->
                        span.originNanos() > originNanos && span.from() > Timestamps.subtract(leadingStart, MAX_LEAD))
                .mapToLong(LiveSpan::from)
                .reduce(leadingStart, Math::min);
    }

    /** Returns whether recent input follows a backlog that contains {@code time}, whenever another source has last sent that time. */
    boolean isBacklog(long time) {
        return time < backlogEnd && timeline.findOrigin(backlogEnd) != OriginTimeline.NO_ORIGIN;
    }

    void addLiveSpan(StreamSet streams, long from, long to, long originNanos) {
        arrivals.add(new LiveSpan(streams, from, to, originNanos));
    }

    /** Tells {@code lanes} which input has arrived, and which has become overdue, since the last call. */
    void reportInput(LaneSet lanes, long nowNanos) {
        // After a silence, the earlier origins must expire first, or the span between them and the new ones counts as
        // live.
        timeline.advanceClock(nowNanos);
        for (LiveSpan span : arrivals) {
            if (span.from() > timeline.getLiveFrontier() && span.to() != Timestamps.END) {
                backlogEnd = span.from();
            }
            timeline.record(span.from(), span.to(), span.originNanos());
            if (span.originNanos() > nowNanos - timeline.getDeadlineNanos()) {
                lanes.recordLiveInput(span.streams(), span.to());
            }
            if (timeline.findOrigin(span.to() - 1) < span.originNanos() - timeline.getDeadlineNanos() / 4) {
                laggingSpans.add(span);
                laggingSpansByStart.put(span.from(), span);
            }
            pendingSpans.add(span);
        }
        arrivals.clear();
        while (!laggingSpans.isEmpty() && laggingSpans.element().originNanos() < nowNanos - LaneSet.HORIZON / 2) {
            LiveSpan expired = laggingSpans.remove();
            laggingSpansByStart.remove(expired.from(), expired);
        }
        timeline.advanceClock(nowNanos);
        long stableFrontier = lanes.getStableLane().getFrontier();
        Map<Span, StreamSet> overdueStreamsBySpan = new LinkedHashMap<>();
        while (!pendingSpans.isEmpty()
                && (pendingSpans.element().to() <= stableFrontier || findNextDeadline() <= nowNanos)) {
            LiveSpan span = pendingSpans.remove();
            if (span.to() > stableFrontier) {
                overdueStreamsBySpan
                        .computeIfAbsent(new Span(span.from(), span.to()), _ -> new StreamSet())
                        .or(span.streams());
            }
        }
        overdueStreamsBySpan.forEach((span, streams) -> lanes.recordDeadline(streams, span.from(), span.to()));
    }

    /** Returns when {@link #reportInput} must be called again, or {@code Long.MAX_VALUE}. */
    long findNextDeadline() {
        return pendingSpans.isEmpty()
                ? Long.MAX_VALUE
                : Timestamps.add(pendingSpans.element().originNanos(), timeline.getDeadlineNanos());
    }

    void renumberStreams(UnaryOperator<StreamSet> mapping) {
        arrivals.addAll(pendingSpans);
        pendingSpans.clear();
        arrivals.replaceAll(
                span -> new LiveSpan(mapping.apply(span.streams()), span.from(), span.to(), span.originNanos()));
    }
}

package org.australis.dataflow.input;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.australis.core.time.Timestamps;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;

/** The recent spans of a partition that start a deadline, each stream and instant once, whichever member reported it first. */
final class LiveSpans {
    /**
     * Both times are on the local monotonic clock.
     *
     * @param holders the sessions whose members are known to need no substitute for the span
     */
    record Entry(StreamSpan span, long originNanos, long reportNanos, List<InputSession> holders) {}

    private final Deque<Entry> entries = new ArrayDeque<>();

    /** The entries that {@link #takeLastSentBy} has not passed. */
    private final List<Entry> youngEntries = new ArrayList<>();

    private final StreamSpanSet reportedSpans = new StreamSpanSet();

    private final Predicate<StreamSpan> isBuffered;

    LiveSpans(Predicate<StreamSpan> isBuffered) {
        this.isBuffered = isBuffered;
    }

    /** Returns the parts of {@code span} that are new. */
    List<StreamSpan> addSpan(StreamSpan span, long originNanos, long nowNanos) {
        List<StreamSpan> parts = reportedSpans.addSpan(span);
        for (StreamSpan part : parts) {
            entries.add(new Entry(part, originNanos, nowNanos, new ArrayList<>(0)));
            youngEntries.add(entries.getLast());
        }
        return parts;
    }

    /** An expired span stays reported from {@code neededFrom} on, since a member that was paused can report it again, with a later origin. */
    void removeExpired(long nowNanos, long neededFrom) {
        while (!entries.isEmpty()
                && nowNanos - entries.getFirst().reportNanos() > PartitionView.ARRIVAL_HISTORY_NANOS) {
            StreamSpan span = entries.removeFirst().span();
            reportedSpans.removeSpan(
                    new StreamSpan(span.streams(), Timestamps.BEGINNING, Math.min(span.to(), neededFrom)));
        }
        reportedSpans.mergeGroups();
    }

    List<Entry> listEntries() {
        return List.copyOf(entries);
    }

    /** Returns the largest boundary that was sent by {@code originNanos} and that no earlier call has passed, or {@code BEGINNING}. */
    long takeLastSentBy(long originNanos) {
        long boundary = Timestamps.BEGINNING;
        for (int index = youngEntries.size() - 1; index >= 0; index--) {
            if (youngEntries.get(index).originNanos() <= originNanos) {
                boundary = Math.max(boundary, youngEntries.remove(index).span().to());
            }
        }
        return boundary;
    }

    /** Returns a time before which {@link #findLackingStreams} has found that the member of {@code session} lacks nothing. */
    long findFirstLackedTime(InputSession session) {
        return entries.stream()
                .filter(entry -> !entry.holders().contains(session))
                .mapToLong(entry -> entry.span().from())
                .reduce(Timestamps.END, Math::min);
    }

    /**
     * Returns the streams of which the member of {@code session} lacks a span that was sent by {@code originNanos} and reported by
     * {@code reportNanos}. Any span counts if its source does not reach that member, and a buffered one only until the member has passed it.
     */
    StreamSet findLackingStreams(InputSession session, long originNanos, long reportNanos) {
        StreamSet unresponsiveStreams = session.findUnresponsiveStreams();
        StreamSet result = new StreamSet();
        for (Entry entry : entries) {
            boolean isOverdue = entry.originNanos() <= originNanos && entry.reportNanos() <= reportNanos;
            // A further span of streams that are already lacking changes nothing, so the cost does not grow with the
            // member's lag.
            if (!entry.holders().contains(session)
                    && !StreamSet.isSubset(entry.span().streams(), result)
                    && (isOverdue || entry.span().streams().intersects(unresponsiveStreams))) {
                StreamSet lackingStreams = session.findLackingStreams(entry.span());
                if (!lackingStreams.isEmpty() && isBuffered.test(entry.span())) {
                    lackingStreams = session.removeStreams(
                            lackingStreams,
                            group -> group.getLiveFrontier() >= entry.span().to());
                }
                if (lackingStreams.isEmpty()) {
                    entry.holders().add(session);
                }
                result.or(isOverdue ? lackingStreams : StreamSet.intersectSets(lackingStreams, unresponsiveStreams));
            }
        }
        return result;
    }
}

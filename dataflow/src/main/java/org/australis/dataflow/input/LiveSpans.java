package org.australis.dataflow.input;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.australis.ingest.PartitionView;
import org.australis.ingest.state.StreamSpan;

/** The recent spans of a partition that start a deadline, each stream and instant once, whichever member reported it first. */
final class LiveSpans {
    /** {@code originNanos} is on the local monotonic clock. */
    record Entry(StreamSpan span, long originNanos) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private final StreamSpanSet reportedSpans = new StreamSpanSet();

    /** Returns the parts of {@code span} that are new. */
    List<StreamSpan> addSpan(StreamSpan span, long originNanos) {
        List<StreamSpan> parts = reportedSpans.addSpan(span);
        parts.forEach(part -> entries.add(new Entry(part, originNanos)));
        return parts;
    }

    void removeExpired(long nowNanos) {
        while (!entries.isEmpty()
                && nowNanos - entries.getFirst().originNanos() > PartitionView.ARRIVAL_HISTORY_NANOS) {
            reportedSpans.removeSpan(entries.removeFirst().span());
        }
        reportedSpans.mergeGroups();
    }

    List<Entry> listEntries() {
        return List.copyOf(entries);
    }

    Stream<StreamSpan> streamSpansSentBy(long originNanos) {
        return entries.stream()
                .filter(entry -> entry.originNanos() <= originNanos)
                .map(Entry::span);
    }
}

package org.australis.core.time;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A mutable set of timestamps, stored as disjoint, non-adjacent spans. */
public final class SpanSet {
    private final TreeMap<Long, Long> endByStart = new TreeMap<>();

    public boolean isEmpty() {
        return endByStart.isEmpty();
    }

    public void add(long from, long to) {
        if (from >= to) {
            return;
        }
        Map.Entry<Long, Long> previous = endByStart.floorEntry(from);
        long start = previous != null && previous.getValue() >= from ? previous.getKey() : from;
        Map.Entry<Long, Long> last = endByStart.floorEntry(to);
        long end = last == null ? to : Math.max(to, last.getValue());
        endByStart.subMap(start, false, end, true).clear();
        endByStart.put(start, end);
    }

    public void remove(long from, long to) {
        if (from >= to) {
            return;
        }
        Map.Entry<Long, Long> last = endByStart.lowerEntry(to);
        if (last == null) {
            return;
        }
        if (last.getValue() > to) {
            endByStart.put(to, last.getValue());
        }
        Map.Entry<Long, Long> previous = endByStart.lowerEntry(from);
        if (previous != null && previous.getValue() > from) {
            endByStart.put(previous.getKey(), from);
        }
        endByStart.subMap(from, to).clear();
    }

    /** Returns the first timestamp at or after {@code from} that is not in the set. */
    public long findContiguousEnd(long from) {
        Map.Entry<Long, Long> entry = endByStart.floorEntry(from);
        return entry == null ? from : Math.max(from, entry.getValue());
    }

    public boolean contains(long from, long to) {
        return findContiguousEnd(from) >= to;
    }

    /** Returns the parts of {@code [from, to)} that are in the set, in time order. */
    public List<Span> intersect(long from, long to) {
        List<Span> spans = new ArrayList<>();
        if (from >= to) {
            return spans;
        }
        Long first = endByStart.floorKey(from);
        endByStart.subMap(first == null ? from : first, to).forEach((start, end) -> {
            if (end > from) {
                spans.add(new Span(Math.max(start, from), Math.min(end, to)));
            }
        });
        return spans;
    }

    /** Returns the parts of {@code [from, to)} that are not in the set, in time order. */
    public List<Span> findGaps(long from, long to) {
        List<Span> gaps = new ArrayList<>();
        long cursor = from;
        for (Span span : intersect(from, to)) {
            if (span.from() > cursor) {
                gaps.add(new Span(cursor, span.from()));
            }
            cursor = span.to();
        }
        if (cursor < to) {
            gaps.add(new Span(cursor, to));
        }
        return gaps;
    }

    public @Nullable Span findLast() {
        Map.Entry<Long, Long> entry = endByStart.lastEntry();
        return entry == null ? null : new Span(entry.getKey(), entry.getValue());
    }

    public List<Span> toList() {
        return intersect(Timestamps.BEGINNING, Timestamps.END);
    }

    @Override
    public String toString() {
        return toList().toString();
    }
}

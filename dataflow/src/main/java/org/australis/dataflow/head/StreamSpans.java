package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;
import org.jspecify.annotations.Nullable;

/** A mutable set of pairs of a stream and a timestamp. Its size grows with the number of times at which the streams change. */
final class StreamSpans {
    /** The set has exactly {@code streams} at each time of {@code [from, to)}. */
    record Run(StreamSet streams, long from, long to) {}

    /** Adjacent values differ, the first is not empty, and the last is. */
    private final TreeMap<Long, StreamSet> streamsByStart = new TreeMap<>();

    boolean isEmpty() {
        return streamsByStart.isEmpty();
    }

    StreamSpans createCopy() {
        StreamSpans copy = new StreamSpans();
        copy.streamsByStart.putAll(streamsByStart);
        return copy;
    }

    void addSpan(StreamSet streams, long from, long to) {
        if (!streams.isEmpty()) {
            updateSpan(from, to, current -> StreamSet.uniteSets(current, streams));
        }
    }

    void removeSpan(StreamSet streams, long from, long to) {
        if (!isEmpty() && !streams.isEmpty()) {
            updateSpan(from, to, current -> StreamSet.subtractSet(current, streams));
        }
    }

    void removeBefore(long time) {
        if (!isEmpty() && streamsByStart.firstKey() < time) {
            updateSpan(Timestamps.BEGINNING, time, _ -> StreamSet.EMPTY);
        }
    }

    /** Removes the runs that end before {@code time}. A run that reaches it keeps its start, since it may yet be continued. */
    void removeRunsBefore(long time) {
        removeBefore(Objects.requireNonNullElse(streamsByStart.lowerKey(time), Timestamps.BEGINNING));
    }

    /** Replaces the streams at each time of {@code [from, to)} by their image under {@code function}. */
    void updateSpan(long from, long to, UnaryOperator<StreamSet> function) {
        if (from >= to) {
            return;
        }
        StreamSet previous = getStreams(streamsByStart.lowerEntry(from));
        streamsByStart.put(to, getStreams(streamsByStart.floorEntry(to)));
        streamsByStart.putIfAbsent(from, previous);
        Iterator<Map.Entry<Long, StreamSet>> entries =
                streamsByStart.subMap(from, true, to, true).entrySet().iterator();
        while (entries.hasNext()) {
            Map.Entry<Long, StreamSet> entry = entries.next();
            StreamSet streams = entry.getKey() < to ? function.apply(entry.getValue()) : entry.getValue();
            if (streams.equals(previous)) {
                entries.remove();
            } else {
                entry.setValue(streams);
            }
            previous = streams;
        }
    }

    /** Returns the non-empty runs, cut to {@code [from, to)}, in time order. */
    List<Run> listRuns(long from, long to) {
        if (isEmpty() || from >= to) {
            return List.of();
        }
        List<Run> runs = new ArrayList<>();
        long start = from;
        StreamSet streams = getStreams(streamsByStart.floorEntry(from));
        for (Map.Entry<Long, StreamSet> next :
                streamsByStart.subMap(from, false, to, false).entrySet()) {
            if (!streams.isEmpty()) {
                runs.add(new Run(streams, start, next.getKey()));
            }
            start = next.getKey();
            streams = next.getValue();
        }
        if (!streams.isEmpty()) {
            runs.add(new Run(streams, start, to));
        }
        return runs;
    }

    boolean overlapsSpan(long from, long to) {
        Map.Entry<Long, StreamSet> last = streamsByStart.lowerEntry(to);
        return from < to
                && last != null
                && (last.getKey() > from || !last.getValue().isEmpty());
    }

    /** Returns whether one run has all of {@code streams} throughout {@code [from, to)}. */
    boolean hasRunWith(StreamSet streams, long from, long to) {
        Map.Entry<Long, StreamSet> run = streamsByStart.lowerEntry(to);
        return run != null && run.getKey() <= from && StreamSet.isSubset(streams, run.getValue());
    }

    /** Returns whether {@code other} has all elements of this set in {@code [from, to)}. */
    boolean isSubsetOf(StreamSpans other, long from, long to) {
        StreamSpans difference = createCopy();
        other.listRuns(from, to).forEach(run -> difference.removeSpan(run.streams(), run.from(), run.to()));
        return difference.listRuns(from, to).isEmpty();
    }

    /** Unites the oldest runs until about {@code maxRunCount} remain, which adds elements. */
    void limitRunCount(int maxRunCount) {
        while (streamsByStart.size() > maxRunCount) {
            Map.Entry<Long, StreamSet> first = streamsByStart.firstEntry();
            Map.Entry<Long, StreamSet> second = streamsByStart.higherEntry(first.getKey());
            addSpan(
                    StreamSet.uniteSets(first.getValue(), second.getValue()),
                    first.getKey(),
                    streamsByStart.higherKey(second.getKey()));
        }
    }

    private static StreamSet getStreams(Map.@Nullable Entry<Long, StreamSet> entry) {
        return entry == null ? StreamSet.EMPTY : entry.getValue();
    }
}

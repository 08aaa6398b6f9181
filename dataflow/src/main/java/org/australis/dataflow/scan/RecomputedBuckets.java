package org.australis.dataflow.scan;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.australis.dataflow.feed.Segment;
import org.jspecify.annotations.Nullable;

/**
 * The newest recomputed output of a node's scans that have several consumer partitions. Each partition fetches for itself, and
 * would otherwise have the whole scan computed again.
 *
 * @param <S> identifies a scan
 */
final class RecomputedBuckets<S> {
    private record Entry<S>(S scan, List<Segment> segments, long byteCount) {}

    private final long maxBytes;
    private final Map<S, TreeMap<Long, Entry<S>>> entriesByScan = new HashMap<>();
    private final ArrayDeque<Entry<S>> entries = new ArrayDeque<>();
    private long byteCount;

    RecomputedBuckets(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** {@code segments} has the same span for each partition. */
    void addBucket(S scan, List<Segment> segments) {
        Entry<S> entry = new Entry<>(
                scan,
                segments,
                segments.stream().mapToLong(Segment::estimateBytes).sum());
        entriesByScan
                .computeIfAbsent(scan, _ -> new TreeMap<>())
                .put(segments.getFirst().from(), entry);
        entries.addLast(entry);
        byteCount += entry.byteCount();
        while (byteCount > maxBytes) {
            removeOldest();
        }
    }

    /** Returns the stored output of one partition from {@code time} to the end of its bucket, or null. */
    @Nullable
    Segment findSegment(S scan, int output, long time) {
        TreeMap<Long, Entry<S>> entriesByStart = entriesByScan.get(scan);
        Map.Entry<Long, Entry<S>> floor = entriesByStart == null ? null : entriesByStart.floorEntry(time);
        Segment segment = floor == null ? null : floor.getValue().segments().get(output);
        return segment != null && segment.to() > time ? segment.slice(time, segment.to()) : null;
    }

    void removeClosedScans(Predicate<S> isClosed) {
        while (!entries.isEmpty() && isClosed.test(entries.getFirst().scan())) {
            removeOldest();
        }
    }

    private void removeOldest() {
        Entry<S> oldest = entries.removeFirst();
        byteCount -= oldest.byteCount();
        entriesByScan.computeIfPresent(oldest.scan(), (_, entriesByStart) -> {
            entriesByStart.remove(oldest.segments().getFirst().from(), oldest);
            return entriesByStart.isEmpty() ? null : entriesByStart;
        });
    }
}

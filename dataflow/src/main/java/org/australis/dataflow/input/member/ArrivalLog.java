package org.australis.dataflow.input.member;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.australis.core.time.Span;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.ingest.PartitionView;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;

/**
 * The recent live spans of a partition, in order of arrival. Each subscription has a cursor in it. Spans with equal times that
 * arrive between two sends are joined, and so are consecutive ones that are sent together, so a tick usually has one message per partition.
 */
final class ArrivalLog {
    /** Larger spans are fetched, in steps. */
    static final int MAX_PUSHED_ROW_COUNT = 1 << 16;

    /** Beyond this size, the cost of a further message is negligible. */
    private static final int MAX_JOINED_ROW_COUNT = 1 << 13;

    private static final long MAX_JOINED_BYTES = 4 << 20;

    /** The arrivals up to {@code endIndex}, as one. */
    record Run(PartitionView.LiveArrival arrival, long endIndex) {}

    /** The progress when the log ended at {@code endIndex}. Later snapshots have larger numbers. */
    record Snapshot(long number, long endIndex, InputMessage.Progress progress) {}

    private final List<PartitionView.LiveArrival> arrivals = new ArrayList<>();
    private final Map<Span, Long> unsealedIndexes = new HashMap<>();
    private final NavigableMap<Long, Snapshot> snapshotsByEndIndex = new TreeMap<>();
    private long snapshotCount;
    private long firstIndex;

    long getFirstIndex() {
        return firstIndex;
    }

    long getEndIndex() {
        return firstIndex + arrivals.size();
    }

    /** Joins the arrivals from {@code index} on, before {@code maxEndIndex}, that continue each other and have about one origin. */
    Run findRun(long index, long maxEndIndex, long originToleranceNanos) {
        PartitionView.LiveArrival first = getArrival(index);
        PartitionView.LiveArrival joined = first;
        long endIndex = index + 1;
        for (; endIndex < maxEndIndex; endIndex++) {
            PartitionView.LiveArrival next = getArrival(endIndex);
            if (next.span().from() != joined.span().to()
                    || !next.span().streams().equals(first.span().streams())
                    || Math.abs(next.originNanos() - first.originNanos()) > originToleranceNanos
                    || !canJoin(joined, next, MAX_JOINED_ROW_COUNT)) {
                break;
            }
            joined = joined.joinArrival(
                    next,
                    new StreamSpan(
                            first.span().streams(),
                            first.span().from(),
                            next.span().to()));
        }
        return new Run(joined, endIndex);
    }

    private static boolean canJoin(PartitionView.LiveArrival first, PartitionView.LiveArrival second, int maxRowCount) {
        return (long) first.maxRowCount() + second.maxRowCount() <= maxRowCount
                && first.maxByteCount() + second.maxByteCount() <= MAX_JOINED_BYTES;
    }

    private PartitionView.LiveArrival getArrival(long index) {
        return arrivals.get((int) (index - firstIndex));
    }

    /** It may join {@code arrival} with one that was added since {@link #sealArrivals}. */
    void addArrival(PartitionView.LiveArrival arrival) {
        Span span = new Span(arrival.span().from(), arrival.span().to());
        Long index = unsealedIndexes.get(span);
        if (index == null || !canJoin(getArrival(index), arrival, MAX_PUSHED_ROW_COUNT)) {
            unsealedIndexes.put(span, getEndIndex());
            arrivals.add(
                    arrival.withSpan(new StreamSpan(arrival.span().streams().createCopy(), span.from(), span.to())));
            return;
        }
        PartitionView.LiveArrival earlier = getArrival(index);
        earlier.span().streams().or(arrival.span().streams());
        arrivals.set((int) (index - firstIndex), earlier.joinArrival(arrival, earlier.span()));
    }

    /** Records the progress that follows the present arrivals, which never change again. No subscription's cursor is before {@code minIndex}. */
    void sealArrivals(InputMessage.Progress progress, long minIndex) {
        unsealedIndexes.clear();
        snapshotsByEndIndex.headMap(Math.max(firstIndex, minIndex), true).clear();
        snapshotsByEndIndex.put(getEndIndex(), new Snapshot(snapshotCount++, getEndIndex(), progress));
    }

    /** It must follow {@link #sealArrivals}. */
    Snapshot getNewestSnapshot() {
        return snapshotsByEndIndex.lastEntry().getValue();
    }

    /** Returns the newest snapshot that no arrival from {@code index} on precedes, or null. */
    @Nullable
    Snapshot findSnapshot(long index) {
        Map.Entry<Long, Snapshot> entry = snapshotsByEndIndex.floorEntry(index);
        return entry == null ? null : entry.getValue();
    }

    void removeExpired(long nowNanos) {
        int expiredCount = 0;
        while (expiredCount < arrivals.size()
                && nowNanos - arrivals.get(expiredCount).arrivalNanos() > PartitionView.ARRIVAL_HISTORY_NANOS) {
            expiredCount++;
        }
        arrivals.subList(0, expiredCount).clear();
        firstIndex += expiredCount;
        unsealedIndexes.values().removeIf(index -> index < firstIndex);
    }
}

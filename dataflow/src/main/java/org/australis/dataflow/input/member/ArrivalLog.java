package org.australis.dataflow.input.member;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recent live spans of a partition, in order of arrival. Each subscription has a cursor in it. Spans with equal times that
 * arrive between two sends are joined, and so are consecutive ones that are sent together, so a tick usually has one message per partition.
 */
final class ArrivalLog {
    private static final Logger LOG = LoggerFactory.getLogger(ArrivalLog.class);

    /** Larger spans are fetched, in steps. */
    private static final int MAX_PUSHED_ROW_COUNT = 1 << 16;

    /** Beyond this size, the cost of a further message is negligible. */
    private static final int MAX_JOINED_ROW_COUNT = 1 << 13;

    /** The arrivals up to {@code endIndex}, as one. */
    record Run(PartitionView.LiveArrival arrival, long endIndex) {}

    private record MessageKey(StreamSpan span, Selection selection) {}

    private final PartitionView view;
    private final List<PartitionView.LiveArrival> arrivals = new ArrayList<>();
    private final Map<Span, Long> unsealedIndexes = new HashMap<>();
    private final Map<MessageKey, List<InputMessage.LiveRows>> messages = new HashMap<>();

    /** By the span and the number of the table's columns, which ALTER TABLE can raise within a tick. */
    private final Map<Map.Entry<StreamSpan, Integer>, List<PartitionView.StreamRows>> rowsBySpan = new HashMap<>();

    private long readRowCount;
    private long firstIndex;

    ArrivalLog(PartitionView view) {
        this.view = view;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getEndIndex() {
        return firstIndex + arrivals.size();
    }

    /** Joins the arrivals from {@code index} on, before {@code maxEndIndex}, that continue each other and have about one origin. */
    Run findRun(long index, long maxEndIndex, long originToleranceNanos) {
        PartitionView.LiveArrival first = getArrival(index);
        long to = first.span().to();
        int rowCount = first.maxRowCount();
        long endIndex = index + 1;
        for (; endIndex < maxEndIndex; endIndex++) {
            PartitionView.LiveArrival next = getArrival(endIndex);
            if (next.span().from() != to
                    || !next.span().streams().equals(first.span().streams())
                    || Math.abs(next.originNanos() - first.originNanos()) > originToleranceNanos
                    || next.maxRowCount() > MAX_JOINED_ROW_COUNT - rowCount) {
                break;
            }
            to = next.span().to();
            rowCount += next.maxRowCount();
        }
        return new Run(
                new PartitionView.LiveArrival(
                        new StreamSpan(first.span().streams(), first.span().from(), to),
                        first.originNanos(),
                        first.arrivalNanos(),
                        rowCount,
                        to),
                endIndex);
    }

    private PartitionView.LiveArrival getArrival(long index) {
        return arrivals.get((int) (index - firstIndex));
    }

    /** It may join {@code arrival} with one that was added since {@link #sealArrivals}. */
    void addArrival(PartitionView.LiveArrival arrival) {
        Span span = new Span(arrival.span().from(), arrival.span().to());
        Long index = unsealedIndexes.get(span);
        if (index == null
                || arrival.maxRowCount()
                        > MAX_PUSHED_ROW_COUNT - getArrival(index).maxRowCount()) {
            unsealedIndexes.put(span, getEndIndex());
            arrivals.add(
                    arrival.withSpan(new StreamSpan(arrival.span().streams().createCopy(), span.from(), span.to())));
            return;
        }
        PartitionView.LiveArrival earlier = getArrival(index);
        earlier.span().streams().or(arrival.span().streams());
        arrivals.set((int) (index - firstIndex), earlier.joinArrival(arrival, earlier.span()));
    }

    /** Ends a round of sends: the present arrivals never change again. */
    void sealArrivals() {
        unsealedIndexes.clear();
    }

    /** Releases the rows that have been read and encoded. */
    void clearCaches() {
        messages.clear();
        rowsBySpan.clear();
        readRowCount = 0;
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

    /** Returns the messages for some streams of an arrival. Until {@link #clearCaches}, each selection is applied and encoded once. */
    List<InputMessage.LiveRows> encodeArrival(
            PartitionView.LiveArrival arrival, Selection selection, StreamSet streams) {
        if (readRowCount > MAX_PUSHED_ROW_COUNT) {
            clearCaches();
        }
        return messages.computeIfAbsent(
                new MessageKey(
                        new StreamSpan(
                                streams, arrival.span().from(), arrival.span().to()),
                        selection),
                key -> createMessages(arrival, key));
    }

    /** Concatenates the segments if their rows name their streams, since each selection has a cost per batch. */
    private List<PartitionView.StreamRows> readRows(StreamSpan span, int maxRowCount) {
        readRowCount += maxRowCount;
        List<PartitionView.StreamRows> parts = maxRowCount == 0 ? List.of() : view.readStreams(span);
        return parts.size() < 2
                        || maxRowCount > MAX_JOINED_ROW_COUNT
                        || view.getTable().streamColumn() < 0
                ? parts
                : List.of(new PartitionView.StreamRows(
                        span.streams(),
                        Batch.concatenate(parts.reversed().stream()
                                .map(PartitionView.StreamRows::rows)
                                .toList())));
    }

    private List<InputMessage.LiveRows> createMessages(PartitionView.LiveArrival arrival, MessageKey key) {
        StreamSpan span = key.span();
        if (arrival.maxRowCount() <= MAX_PUSHED_ROW_COUNT) {
            try {
                return new RowEncoder(view.getTable(), key.selection(), Integer.MAX_VALUE)
                        .encodeSpan(
                                span,
                                rowsBySpan.computeIfAbsent(
                                        Map.entry(span, view.getTable().schema().size()),
                                        _ -> readRows(span, arrival.maxRowCount())),
                                (part, rows) -> new InputMessage.LiveRows(part, arrival.originNanos(), rows));
            } catch (AustralisException | UncheckedIOException exception) {
                LOG.debug("Cannot push {}, which must be fetched: {}", span, exception.getMessage());
            }
        }
        return List.of(new InputMessage.LiveRows(span, arrival.originNanos(), null));
    }
}

package org.australis.dataflow.input.member;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.dataflow.input.wire.BitSets;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.ingest.PartitionView;
import org.australis.ingest.state.StreamSpan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recent live spans of a partition, in order of arrival. Each subscription has a cursor in it. Spans with equal times that
 * arrive between two sends are joined, so that a tick usually has one message per partition.
 */
final class ArrivalLog {
    private static final Logger LOG = LoggerFactory.getLogger(ArrivalLog.class);

    /** Larger spans are fetched, in steps. */
    private static final int MAX_PUSHED_ROW_COUNT = 1 << 16;

    private record MessageKey(long index, Selection selection, BitSet streams) {}

    private final PartitionView view;
    private final List<PartitionView.LiveArrival> arrivals = new ArrayList<>();
    private final Map<Span, Long> unsealedIndexes = new HashMap<>();
    private final Map<MessageKey, List<InputMessage.LiveRows>> messages = new HashMap<>();

    /** The rows that this round has read, up to the size of one arrival. */
    private final Map<StreamSpan, List<PartitionView.StreamRows>> rowsBySpan = new HashMap<>();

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

    PartitionView.LiveArrival getArrival(long index) {
        return arrivals.get((int) (index - firstIndex));
    }

    void addArrival(PartitionView.LiveArrival arrival) {
        Span span = new Span(arrival.span().from(), arrival.span().to());
        Long index = unsealedIndexes.get(span);
        if (index == null || getArrival(index).maxRowCount() + arrival.maxRowCount() > MAX_PUSHED_ROW_COUNT) {
            unsealedIndexes.put(span, getEndIndex());
            arrivals.add(arrival);
            return;
        }
        PartitionView.LiveArrival earlier = getArrival(index);
        arrivals.set(
                (int) (index - firstIndex),
                new PartitionView.LiveArrival(
                        new StreamSpan(
                                BitSets.uniteSets(
                                        earlier.span().streams(), arrival.span().streams()),
                                span.from(),
                                span.to()),
                        Math.min(earlier.originNanos(), arrival.originNanos()),
                        arrival.arrivalNanos(),
                        earlier.maxRowCount() + arrival.maxRowCount()));
    }

    /** Ends a round of sends: the present arrivals never change again, and their encoded rows are released. */
    void sealArrivals() {
        unsealedIndexes.clear();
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

    /** Returns the messages for some streams of an arrival. In one round, each selection is applied and encoded once. */
    List<InputMessage.LiveRows> encodeArrival(long index, Selection selection, BitSet streams) {
        return messages.computeIfAbsent(new MessageKey(index, selection, streams), this::createMessages);
    }

    private List<PartitionView.StreamRows> readRows(StreamSpan span, int maxRowCount) {
        List<PartitionView.StreamRows> rows = maxRowCount == 0 ? List.of() : rowsBySpan.get(span);
        if (rows == null) {
            rows = view.readStreams(span);
            readRowCount += maxRowCount;
            if (readRowCount <= MAX_PUSHED_ROW_COUNT) {
                rowsBySpan.put(span, rows);
            }
        }
        return rows;
    }

    private List<InputMessage.LiveRows> createMessages(MessageKey key) {
        PartitionView.LiveArrival arrival = getArrival(key.index());
        StreamSpan span = new StreamSpan(
                key.streams(), arrival.span().from(), arrival.span().to());
        if (arrival.maxRowCount() <= MAX_PUSHED_ROW_COUNT) {
            try {
                return new RowEncoder(view.getTable(), key.selection(), Integer.MAX_VALUE)
                        .encodeSpan(
                                span,
                                readRows(span, arrival.maxRowCount()),
                                (part, rows) -> new InputMessage.LiveRows(part, arrival.originNanos(), rows));
            } catch (AustralisException | UncheckedIOException exception) {
                LOG.debug("Cannot push {}, which must be fetched: {}", span, exception.getMessage());
            }
        }
        return List.of(new InputMessage.LiveRows(span, arrival.originNanos(), null));
    }
}

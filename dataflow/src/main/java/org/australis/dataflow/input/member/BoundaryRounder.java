package org.australis.dataflow.input.member;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.ingest.PartitionView;
import org.australis.ingest.PartitionView.LiveArrival;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the live input of a partition at the times of a grid while its streams have many distinct boundaries. The spans of all streams
 * then become a few messages, so the cost of readers and heads does not depend on the number of streams.
 *
 * <p>The <i>tail</i> of a segment is its part after the last time of the grid. A tail is <i>held</i> until the next segment of its
 * streams completes the cell, or until its timeout. On a grid of 100, the segments {@code [30, 130)} and {@code [130, 230)} are published as
 * {@code [0, 100)} and {@code [100, 200)}, and {@code [200, 230)} follows if the stream stops.
 *
 * <p>Invariants: each row of each arrival is published, with an origin no later than its own. Each published span is readable,
 * and has no abandoned part that is uncommitted. Spans may overlap.
 */
final class BoundaryRounder {
    /** Up to this many distinct boundaries are published as they are, without delay. */
    static final int MAX_EXACT_BOUNDARY_COUNT = 16;

    /** Arrivals are disjoint, so no two share it. */
    private record Boundary(int firstStream, long time) {}

    private static final class Segment {
        private final LiveArrival arrival;
        private @Nullable Segment predecessor;
        private @Nullable LiveArrival heldTail;

        Segment(LiveArrival arrival) {
            this.arrival = arrival;
        }
    }

    private final PartitionView view;
    private final TimeGrid grid;
    private final List<Segment> newSegments = new ArrayList<>();

    /** The segments that no other has continued, by their end, until their timeout. */
    private final Map<Boundary, Segment> lastSegments = new LinkedHashMap<>();

    BoundaryRounder(PartitionView view, TimeGrid grid) {
        this.view = view;
        this.grid = grid;
    }

    void addArrival(LiveArrival arrival) {
        StreamSpan span = arrival.span();
        int firstStream = span.streams().nextSetBit(0);
        Segment segment = new Segment(arrival);
        Boundary start = new Boundary(firstStream, span.from());
        Segment predecessor = lastSegments.get(start);
        if (predecessor != null && predecessor.arrival.span().streams().equals(span.streams())) {
            segment.predecessor = lastSegments.remove(start);
        }
        lastSegments.put(new Boundary(firstStream, span.to()), segment);
        newSegments.add(segment);
    }

    /**
     * Passes the spans that are due to {@code publisher}.
     *
     * @param nowNanos the time up to which this node has read its network input, so that a late node releases no tail early
     * @param deadlineNanos the smallest deadline of the readers
     */
    void publishSpans(long nowNanos, long deadlineNanos, Consumer<LiveArrival> publisher) {
        boolean isRounding = hasManyBoundaries();
        for (Segment segment : newSegments) {
            LiveArrival previousTail = segment.predecessor == null ? null : segment.predecessor.heldTail;
            segment.predecessor = null;
            if (isRounding) {
                segment.heldTail = publishCells(segment.arrival, previousTail, publisher);
            } else {
                if (previousTail != null) {
                    publisher.accept(withArrivalNanos(previousTail, segment.arrival.arrivalNanos()));
                }
                publisher.accept(segment.arrival);
            }
        }
        newSegments.clear();
        List<LiveArrival> dueTails = new ArrayList<>();
        lastSegments.values().removeIf(segment -> {
            LiveArrival tail = segment.heldTail;
            boolean isExpired = nowNanos >= computeExpiryNanos(tail == null ? segment.arrival : tail, deadlineNanos);
            if (tail != null && (isExpired || !isRounding)) {
                dueTails.add(withArrivalNanos(tail, Math.max(nowNanos, tail.arrivalNanos())));
                segment.heldTail = null;
            }
            return isExpired;
        });
        (dueTails.size() > MAX_EXACT_BOUNDARY_COUNT ? alignTails(dueTails) : dueTails).forEach(publisher);
    }

    /**
     * Shortens tails, each by a part without rows, so that they have the fewest distinct ends: about the square root of their number. A
     * lane takes a step for each end. The first and the last end stay.
     */
    private static List<LiveArrival> alignTails(List<LiveArrival> tails) {
        tails.sort(Comparator.comparingLong(tail -> tail.span().to()));
        long lastEnd = tails.getLast().span().to();
        List<LiveArrival> alignedTails = new ArrayList<>(tails.size());
        long end = Timestamps.BEGINNING;
        for (LiveArrival tail : tails) {
            StreamSpan span = tail.span();
            if (end <= span.from() || end < tail.rowsEnd() || span.to() == lastEnd) {
                end = span.to();
            }
            alignedTails.add(withTimes(tail, span.from(), end));
        }
        return alignedTails;
    }

    /** A tail leaves in time for its deadline. A late one still waits for its successor, or lateness would multiply the messages. */
    private static long computeExpiryNanos(LiveArrival tail, long deadlineNanos) {
        return Math.max(
                Timestamps.add(tail.originNanos(), deadlineNanos / 4 * 3),
                Timestamps.add(tail.arrivalNanos(), deadlineNanos / 4));
    }

    private boolean hasManyBoundaries() {
        LongSet times = new LongOpenHashSet();
        for (Boundary boundary : lastSegments.keySet()) {
            if (times.add(boundary.time()) && times.size() > MAX_EXACT_BOUNDARY_COUNT) {
                return true;
            }
        }
        return false;
    }

    /** Publishes the cells that {@code arrival} completes, and returns its tail, or null if it has none. */
    private @Nullable LiveArrival publishCells(
            LiveArrival arrival, @Nullable LiveArrival previousTail, Consumer<LiveArrival> publisher) {
        StreamSpan span = arrival.span();
        long cellStart = grid.roundDown(span.from());
        LiveArrival rest = arrival;
        if (previousTail != null) {
            // Only the first cell has the earlier origin, so the deadline of the others does not pass early.
            long cellEnd = Timestamps.add(cellStart, grid.width());
            LiveArrival firstCell = previousTail.joinArrival(
                    arrival, new StreamSpan(span.streams(), previousTail.span().from(), Math.min(cellEnd, span.to())));
            if (span.to() < cellEnd) {
                return withArrivalNanos(firstCell, previousTail.arrivalNanos());
            }
            publisher.accept(firstCell);
            rest = withTimes(arrival, cellEnd, span.to());
        } else if (cellStart < span.from() && isPublishable(span.streams(), cellStart, span.from())) {
            // The rows before the arrival have not been counted, and a count of 0 would be taken as exact.
            rest = new LiveArrival(
                    new StreamSpan(span.streams(), cellStart, span.to()),
                    arrival.originNanos(),
                    arrival.arrivalNanos(),
                    Math.max(1, arrival.maxRowCount()),
                    arrival.maxByteCount(),
                    Math.max(span.from(), arrival.rowsEnd()));
        }
        long tailStart = Math.max(rest.span().from(), grid.roundDown(span.to()));
        if (rest.span().from() < tailStart) {
            publisher.accept(withTimes(rest, rest.span().from(), tailStart));
        }
        return tailStart < span.to() ? withTimes(rest, tailStart, span.to()) : null;
    }

    /** Returns whether the member has {@code [from, to)} of {@code streams}, and each abandoned part of it is committed. */
    private boolean isPublishable(StreamSet streams, long from, long to) {
        for (int index = streams.nextSetBit(0);
                index >= 0;
                index = streams.nextSetBit(view.findEqualStreamsEnd(index))) {
            PartitionView.StreamView stream = view.getStreams().get(index);
            long uncommittedFrom = Math.max(from, stream.getCommittedFrontier());
            if (!stream.isReceived(from, to)
                    || (uncommittedFrom < to
                            && stream.listUncommittedSpans().stream()
                                    .noneMatch(span -> span.from() <= uncommittedFrom && span.to() >= to))) {
                return false;
            }
        }
        return true;
    }

    private static LiveArrival withTimes(LiveArrival arrival, long from, long to) {
        return arrival.withSpan(new StreamSpan(arrival.span().streams(), from, to));
    }

    private static LiveArrival withArrivalNanos(LiveArrival arrival, long arrivalNanos) {
        return new LiveArrival(
                arrival.span(),
                arrival.originNanos(),
                arrivalNanos,
                arrival.maxRowCount(),
                arrival.maxByteCount(),
                arrival.rowsEnd());
    }
}

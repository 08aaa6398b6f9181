package org.australis.dataflow.input.member;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.time.Span;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;

/**
 * Groups the streams of a partition by their state. While the streams that have recently advanced have many distinct boundaries, their spans
 * are rounded inward to a grid. They then form few groups, and no reader fetches a tail that the {@link BoundaryRounder} holds.
 *
 * <p>Invariants: a reported frontier never decreases, and never exceeds the committed one. The state of an idle stream is exact.
 */
final class ProgressReader {
    private static final int LAST_SPAN_COUNT = 2;

    private record GroupState(long committedFrontier, StreamGroup.Activity activity, List<Span> uncommittedSpans) {}

    private static final class GroupBuilder {
        private final GroupState state;
        private final StreamSet streams = new StreamSet();
        private long rowsEnd = Timestamps.BEGINNING;

        GroupBuilder(GroupState state) {
            this.state = state;
        }
    }

    /** A stream at the last call. {@code changeNanos} is when its committed or its live frontier last entered another cell. */
    private record Observation(long committedFrontier, long liveFrontier, long changeNanos, long reportedFrontier) {}

    private static final Observation NO_OBSERVATION =
            new Observation(Timestamps.BEGINNING, Timestamps.BEGINNING, Long.MIN_VALUE, Timestamps.BEGINNING);

    private final PartitionView view;
    private final TimeGrid grid;

    /** By stream. The streams of a run share one. */
    private final List<Observation> observations = new ArrayList<>();

    ProgressReader(PartitionView view, TimeGrid grid) {
        this.view = view;
        this.grid = grid;
    }

    /**
     * Returns the state of every stream.
     *
     * @param nowNanos see {@link BoundaryRounder#publishSpans}
     * @param idleTimeoutNanos a stream is idle once its frontiers have stayed in their cells for this long
     */
    InputMessage.Progress readProgress(long nowNanos, long idleTimeoutNanos) {
        List<? extends PartitionView.StreamView> streams = view.getStreams();
        observations.addAll(Collections.nCopies(streams.size() - observations.size(), NO_OBSERVATION));
        long minChangeNanos = Timestamps.subtract(nowNanos, idleTimeoutNanos);
        boolean isRounding = hasManyBoundaries(nowNanos, minChangeNanos);
        Map<GroupState, GroupBuilder> builders = new LinkedHashMap<>();
        GroupBuilder builder = null;
        for (int index = 0, end; index < streams.size(); index = end) {
            end = view.findEqualStreamsEnd(index);
            PartitionView.StreamView stream = streams.get(index);
            long exactFrontier = stream.getCommittedFrontier();
            long frontier = exactFrontier;
            StreamGroup.Activity activity = findActivity(stream);
            List<Span> spans = stream.getLiveFrontier() > frontier ? stream.listUncommittedSpans() : List.of();
            long changeNanos = findChangeNanos(index, nowNanos);
            if (isRounding && changeNanos > minChangeNanos) {
                frontier = Math.max(grid.roundDown(frontier), findReportedFrontier(index, end));
                spans = roundSpans(spans, exactFrontier, frontier);
            }
            Collections.fill(
                    observations.subList(index, end),
                    new Observation(exactFrontier, stream.getLiveFrontier(), changeNanos, frontier));
            // A stream usually has the state of its predecessor.
            if (builder == null
                    || frontier != builder.state.committedFrontier()
                    || activity != builder.state.activity()
                    || !spans.equals(builder.state.uncommittedSpans())) {
                builder = builders.computeIfAbsent(new GroupState(frontier, activity, spans), GroupBuilder::new);
            }
            builder.streams.set(index, end);
            builder.rowsEnd = Math.max(builder.rowsEnd, stream.getRowsEnd());
        }
        List<StreamGroup> groups = new ArrayList<>();
        builders.forEach((state, group) -> groups.add(new StreamGroup(
                group.streams, state.committedFrontier(), group.rowsEnd, state.activity(), state.uncommittedSpans())));
        return new InputMessage.Progress(groups);
    }

    private boolean hasManyBoundaries(long nowNanos, long minChangeNanos) {
        LongSet boundaries = new LongOpenHashSet();
        for (int index = 0; index < observations.size(); index = view.findEqualStreamsEnd(index)) {
            if (findChangeNanos(index, nowNanos) > minChangeNanos
                    && boundaries.add(view.getStreams().get(index).getLiveFrontier())
                    && boundaries.size() > BoundaryRounder.MAX_EXACT_BOUNDARY_COUNT) {
                return true;
            }
        }
        return false;
    }

    private long findChangeNanos(int index, long nowNanos) {
        PartitionView.StreamView stream = view.getStreams().get(index);
        Observation last = observations.get(index);
        return grid.roundDown(stream.getCommittedFrontier()) == grid.roundDown(last.committedFrontier())
                        && grid.roundDown(stream.getLiveFrontier()) == grid.roundDown(last.liveFrontier())
                ? last.changeNanos()
                : nowNanos;
    }

    private long findReportedFrontier(int start, int end) {
        long frontier = Timestamps.BEGINNING;
        for (int index = start; index < end; index++) {
            frontier = Math.max(frontier, observations.get(index).reportedFrontier());
        }
        return frontier;
    }

    /**
     * A span that continues {@code exactFrontier} continues {@code roundedFrontier} in the result. An overload leaves many holes between
     * live input and backlog, so only the first span and the last ones count.
     */
    private List<Span> roundSpans(List<Span> spans, long exactFrontier, long roundedFrontier) {
        List<Span> roundedSpans = new ArrayList<>(spans.size());
        for (int index = 0; index < spans.size(); index = Math.max(index + 1, spans.size() - LAST_SPAN_COUNT)) {
            Span span = spans.get(index);
            long from = span.from() == exactFrontier ? roundedFrontier : grid.roundUp(span.from());
            long to = grid.roundDown(span.to());
            if (from < to) {
                roundedSpans.add(new Span(from, to));
            }
        }
        return roundedSpans;
    }

    private static StreamGroup.Activity findActivity(PartitionView.StreamView stream) {
        if (stream.getCommittedFrontier() == Timestamps.END) {
            return StreamGroup.Activity.CLOSED;
        }
        if (stream.isPaused()) {
            return StreamGroup.Activity.PAUSED;
        }
        return stream.isSourceResponsive() ? StreamGroup.Activity.RESPONSIVE : StreamGroup.Activity.UNRESPONSIVE;
    }
}

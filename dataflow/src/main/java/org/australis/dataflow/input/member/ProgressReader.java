package org.australis.dataflow.input.member;

import java.util.Arrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.australis.core.time.TimeGrid;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.ingest.PartitionView;

/**
 * Groups the streams of a partition by their state. It rounds the spans of a stream with a held tail inward, so that such streams form few
 * groups, and no reader fetches a tail: see {@link BoundaryRounder}. A reported frontier never decreases, and never exceeds the committed one.
 */
final class ProgressReader {
    private record GroupState(long committedFrontier, StreamGroup.Activity activity, List<Span> uncommittedSpans) {}

    private static final class GroupBuilder {
        private final GroupState state;
        private final BitSet streams = new BitSet();
        private long rowsEnd = Timestamps.BEGINNING;

        GroupBuilder(GroupState state) {
            this.state = state;
        }
    }

    private final PartitionView view;
    private final TimeGrid grid;
    private final LongArrayList reportedFrontiers = new LongArrayList();

    ProgressReader(PartitionView view, TimeGrid grid) {
        this.view = view;
        this.grid = grid;
    }

    InputMessage.Progress readProgress(BitSet heldStreams) {
        while (reportedFrontiers.size() < view.getStreams().size()) {
            reportedFrontiers.add(Timestamps.BEGINNING);
        }
        Map<GroupState, GroupBuilder> builders = new LinkedHashMap<>();
        int index = 0;
        GroupBuilder builder = null;
        while (index < view.getStreams().size()) {
            PartitionView.StreamView stream = view.getStreams().get(index);
            long frontier = stream.getCommittedFrontier();
            StreamGroup.Activity activity = findActivity(stream);
            List<Span> spans = stream.getLiveFrontier() > frontier ? stream.listUncommittedSpans() : List.of();
            int end = view.findEqualStreamsEnd(index);
            if (heldStreams.get(index)) {
                long exactFrontier = frontier;
                frontier = Math.max(grid.roundDown(frontier), findReportedFrontier(index, end));
                spans = roundSpans(spans, exactFrontier, frontier);
            }
            Arrays.fill(reportedFrontiers.elements(), index, end, frontier);
            // A stream usually has the state of its predecessor.
            if (builder == null
                    || frontier != builder.state.committedFrontier()
                    || activity != builder.state.activity()
                    || !spans.equals(builder.state.uncommittedSpans())) {
                builder = builders.computeIfAbsent(new GroupState(frontier, activity, spans), GroupBuilder::new);
            }
            builder.streams.set(index, end);
            index = end;
            builder.rowsEnd = Math.max(builder.rowsEnd, stream.getRowsEnd());
        }
        List<StreamGroup> groups = new ArrayList<>();
        builders.forEach((state, group) -> groups.add(new StreamGroup(
                group.streams, state.committedFrontier(), group.rowsEnd, state.activity(), state.uncommittedSpans())));
        return new InputMessage.Progress(groups);
    }

    private long findReportedFrontier(int start, int end) {
        long frontier = Timestamps.BEGINNING;
        for (int index = start; index < end; index++) {
            frontier = Math.max(frontier, reportedFrontiers.getLong(index));
        }
        return frontier;
    }

    /** A span that continues {@code exactFrontier} continues {@code roundedFrontier} in the result. */
    private List<Span> roundSpans(List<Span> spans, long exactFrontier, long roundedFrontier) {
        List<Span> roundedSpans = new ArrayList<>(spans.size());
        for (Span span : spans) {
            long from = span.from() == exactFrontier
                    ? roundedFrontier
                    : grid.roundDown(Timestamps.add(span.from(), grid.width() - 1));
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

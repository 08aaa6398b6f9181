package org.australis.dataflow.input.member;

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

/** Groups the streams of a partition by their state.  */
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

    private ProgressReader() {}

    static InputMessage.Progress readProgress(PartitionView view) {
        Map<GroupState, GroupBuilder> builders = new LinkedHashMap<>();
        int index = 0;
        GroupBuilder builder = null;
        while (index < view.getStreams().size()) {
            PartitionView.StreamView stream = view.getStreams().get(index);
            long frontier = stream.getCommittedFrontier();
            StreamGroup.Activity activity = findActivity(stream);
            List<Span> spans = stream.getLiveFrontier() > frontier ? stream.listUncommittedSpans() : List.of();
            // A stream usually has the state of its predecessor.
            if (builder == null
                    || frontier != builder.state.committedFrontier()
                    || activity != builder.state.activity()
                    || !spans.equals(builder.state.uncommittedSpans())) {
                builder = builders.computeIfAbsent(new GroupState(frontier, activity, spans), GroupBuilder::new);
            }
            int end = view.findEqualStreamsEnd(index);
            builder.streams.set(index, end);
            index = end;
            builder.rowsEnd = Math.max(builder.rowsEnd, stream.getRowsEnd());
        }
        List<StreamGroup> groups = new ArrayList<>();
        builders.forEach((state, group) -> groups.add(new StreamGroup(
                group.streams, state.committedFrontier(), group.rowsEnd, state.activity(), state.uncommittedSpans())));
        return new InputMessage.Progress(groups);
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

package org.australis.dataflow.input.member;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.transport.session.Session;

/** Keeps a session informed of a partition's streams and fences. */
final class MembershipSender {
    private final Session session;
    private final StreamSet sentClosedStreams = new StreamSet();
    private int sentStreamCount;
    private int sentFenceCount;

    MembershipSender(Session session) {
        this.session = session;
    }

    /** Sends what has been committed since the last call. Call it before sending any other state of {@code view}. */
    void sendAdditions(PartitionView view, StreamSet closedStreams) {
        StreamSet newlyClosedStreams = StreamSet.subtractSet(closedStreams, sentClosedStreams);
        if (!newlyClosedStreams.isEmpty()
                || view.getStreams().size() > sentStreamCount
                || view.getFences().size() > sentFenceCount) {
            session.send(new InputMessage.Membership(
                    view.getStreams().stream()
                            .skip(sentStreamCount)
                            .map(PartitionView.StreamView::getDefinition)
                            .toList(),
                    view.getFences().stream()
                            .skip(sentFenceCount)
                            .map(fence -> new InputMessage.Fence(fence.membershipVersion(), fence.time()))
                            .toList(),
                    StreamSpan.collect(
                            newlyClosedStreams,
                            index -> List.of(
                                    new Span(view.getStreams().get(index).getRowsEnd(), Timestamps.END))))::write);
            sentClosedStreams.or(newlyClosedStreams);
            sentStreamCount = view.getStreams().size();
            sentFenceCount = view.getFences().size();
        }
    }
}

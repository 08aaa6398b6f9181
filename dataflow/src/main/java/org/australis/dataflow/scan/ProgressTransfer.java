package org.australis.dataflow.scan;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.dataflow.deployment.FeedProvider;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.transport.session.Session;

/** Answers a fetch from a scan's progress feed with the stable part of the span. It reads no rows. */
final class ProgressTransfer implements FeedProvider.Transfer {
    private final Session session;
    private final long from;
    private final long to;
    private boolean isDone;

    ProgressTransfer(Session session, Span span, long stableFrontier) {
        this.session = session;
        from = span.from();
        to = Math.min(span.to(), stableFrontier);
    }

    @Override
    public void onWritable() {
        if (isDone || !session.isWritable()) {
            return;
        }

        isDone = true;
        if (from < to) {
            session.send(new FeedMessage.Data(
                    Segment.create(from, to, Batch.EMPTY, List.of()), OriginTimeline.NO_ORIGIN, true)::write);
        }
        session.send(new FeedMessage.FetchDone()::write);
    }
}

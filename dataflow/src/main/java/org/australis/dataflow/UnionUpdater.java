package org.australis.dataflow;

import java.util.List;
import java.util.function.Consumer;
import org.australis.core.time.Span;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.lane.SUnion;

/** Reports the changes of one input feed to its stage's union. */
record UnionUpdater(
        SUnion union,
        boolean startsDeadlines,
        boolean mustBeContinuous,
        long resultLookback,
        Consumer<RuntimeException> failureListener)
        implements FeedReceiver.Listener {
    @Override
    public void onSegment(Segment segment, List<Span> changedSpans, long originNanos, boolean isLive) {
        for (Span span : changedSpans) {
            if (mustBeContinuous && !segment.isStable()) {
                union.recordLineageChange(span, originNanos, resultLookback);
            } else {
                union.recordChange(span, originNanos);
            }
        }
        union.recordBoundary(segment.from(), segment.to(), startsDeadlines ? originNanos : OriginTimeline.NO_ORIGIN);
    }

    @Override
    public void onReplicaChange(List<Span> changedSpans) {
        changedSpans.forEach(span -> union.recordLineageChange(span, OriginTimeline.NO_ORIGIN, resultLookback));
        union.scheduleRefresh();
    }

    @Override
    public void onConfirmation() {
        union.scheduleRefresh();
    }

    @Override
    public void onStorageFailure(RuntimeException error) {
        failureListener.accept(error);
    }
}

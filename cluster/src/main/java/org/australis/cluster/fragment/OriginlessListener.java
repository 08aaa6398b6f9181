package org.australis.cluster.fragment;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.protocol.exchange.FeedReceiver;
import org.australis.protocol.feed.OriginTimeline;
import org.australis.protocol.feed.Segment;

/** Passes segments on without their origins, so that they start no deadline. */
record OriginlessListener(FeedReceiver.Listener target) implements FeedReceiver.Listener {
    @Override
    public void onSegment(Segment segment, List<Span> changedSpans, long originNanos, boolean isLive) {
        target.onSegment(segment, changedSpans, OriginTimeline.NO_ORIGIN, isLive);
    }

    @Override
    public void onConfirmation() {
        target.onConfirmation();
    }

    @Override
    public void onStorageFailure(RuntimeException error) {
        target.onStorageFailure(error);
    }
}

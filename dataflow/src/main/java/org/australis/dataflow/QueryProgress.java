package org.australis.dataflow;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.time.InputProgress;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.lane.SUnion;

/**
 * The progress of the scans that other stages of the query read, as one input without rows. It keeps the stable
 * frontier of a stage at or below that of every scan. So a stage whose own streams are all closed does not end before
 * its query, and can still read a new stream.
 */
final class QueryProgress implements InputProgress {
    private final SUnion union;
    private final Consumer<RuntimeException> failureListener;
    private final List<InputChannel> channels = new ArrayList<>();

    QueryProgress(SUnion union, Consumer<RuntimeException> failureListener) {
        this.union = union;
        this.failureListener = failureListener;
    }

    void addChannels(List<InputChannel> newChannels) {
        channels.addAll(newChannels);
    }

    void clearChannels() {
        channels.clear();
    }

    List<InputChannel> getChannels() {
        return channels;
    }

    @Override
    public long getStableFrontier() {
        long frontier = Timestamps.END;
        for (InputChannel channel : channels) {
            frontier = Math.min(frontier, channel.getStableFrontier());
        }
        return frontier;
    }

    /** Tentative output does not wait for other stages' input. */
    @Override
    public long getLiveFrontier() {
        return Timestamps.END;
    }

    @Override
    public boolean isReceivingBacklog() {
        long frontier = getStableFrontier();
        return channels.stream()
                .allMatch(channel -> channel.getStableFrontier() > frontier || channel.isReceivingBacklog());
    }

    /** Returns a listener for channels. Their deadlines close the windows of a stage whose own input is silent. */
    FeedReceiver.Listener createListener(boolean startsDeadlines) {
        return new FeedReceiver.Listener() {
            @Override
            public void onSegment(Segment segment, List<Span> changedSpans, long originNanos, boolean isLive) {
                if (startsDeadlines) {
                    union.recordBoundary(segment.from(), segment.to(), originNanos);
                }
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
        };
    }
}

package org.australis.dataflow;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Lineage;
import org.australis.dataflow.feed.LineageReset;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.lane.SUnion;
import org.jspecify.annotations.Nullable;

/**
 * The {@link LineageReset} of a stage's input. Input that need not be continuous can be cut at any time, so a stage with only such
 * channels starts a reset itself. Any other stage passes the request upstream, and applies the reset that its producers' segments carry.
 */
final class InputResets {
    private final List<InputChannel> channels;
    private final SUnion union;
    private @Nullable LineageReset ownReset;

    /** {@code channels} is the stage's own list, which may change. */
    InputResets(List<InputChannel> channels, SUnion union) {
        this.channels = channels;
        this.union = union;
    }

    /** Starts {@code reset} or asks the producers for it. Null withdraws the request. */
    void requestReset(@Nullable LineageReset reset) {
        boolean isForwarded = false;
        for (InputChannel channel : channels) {
            if (channel.mustBeContinuous()) {
                channel.getReceiver().requestReset(reset);
                isForwarded = true;
            }
        }
        if (!isForwarded && reset != null && (ownReset == null || reset.time() > ownReset.time())) {
            ownReset = reset;
            union.recordLineageChange(
                    new Span(reset.time(), reset.time() + 1), OriginTimeline.NO_ORIGIN, Timestamps.END);
        }
    }

    @Nullable
    LineageReset findReset() {
        LineageReset latest = ownReset;
        for (InputChannel channel : channels) {
            latest = LineageReset.selectLater(latest, channel.getFeed().findLastReset());
        }
        for (InputChannel channel : channels) {
            if (latest != null && channel.mustBeContinuous() && !hasEmptyStateAt(channel, latest.time())) {
                return null;
            }
        }
        return latest;
    }

    private static boolean hasEmptyStateAt(InputChannel channel, long time) {
        Lineage lineage = channel.getFeed().findLineage(time, time + 1);
        return lineage.isResetAt(time) || lineage.equals(Lineage.ABSENT);
    }
}

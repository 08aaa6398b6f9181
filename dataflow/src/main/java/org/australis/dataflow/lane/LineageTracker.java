package org.australis.dataflow.lane;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Lineage;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link Lineage} of a lane's output, and finds the output that would combine two lineages of one channel.
 * The hash at a time is that of the channels' hashes, plus a hash of each of their changes within the lookback.
 */
final class LineageTracker {
    /** Stands for the input before a reset. It differs from the hashes of complete and of absent input. */
    private static final long RESET_HASH = 2;

    private record InputChange(long expiry, long hash) {}

    private final long lookback;
    /** In time order. With an unbounded lookback, no change expires and none is stored. */
    private final ArrayDeque<InputChange> inputChanges = new ArrayDeque<>();

    private long changeHashSum;
    private long inputHash;
    /** The channels of the last step. It is empty after a step over complete input, and null before the first step from empty state. */
    private @Nullable List<ChannelLineage> previousChannels;

    private long mixedFrom;
    private long mixedEnd = Timestamps.BEGINNING;
    private long lastDiscontinuity;
    private long resetTime = Timestamps.END;

    /** Creates a tracker for a lane with empty state. */
    LineageTracker(long lookback) {
        this.lookback = lookback;
    }

    LineageTracker createCopy() {
        LineageTracker copy = new LineageTracker(lookback);
        copy.inputChanges.addAll(inputChanges);
        copy.changeHashSum = changeHashSum;
        copy.inputHash = inputHash;
        copy.previousChannels = previousChannels;
        copy.mixedFrom = mixedFrom;
        copy.mixedEnd = mixedEnd;
        copy.lastDiscontinuity = lastDiscontinuity;
        return copy;
    }

    /** Records that the lane's state is that of complete input. */
    void recordCompleteState() {
        inputChanges.clear();
        changeHashSum = 0;
        inputHash = 0;
        previousChannels = List.of();
        mixedEnd = Timestamps.BEGINNING;
    }

    /** Returns the end of the output that depends on two lineages of one channel. */
    long getMixedEnd() {
        return mixedEnd;
    }

    /** Returns the start of the output that ends at {@link #getMixedEnd}. */
    long getMixedFrom() {
        return mixedFrom;
    }

    long getLastDiscontinuity() {
        return lastDiscontinuity;
    }

    void recordDiscontinuity(long time) {
        mixedFrom = time > mixedEnd ? time : mixedFrom;
        lastDiscontinuity = time;
        // Without a lookback, one absent instant shows the discontinuity to the next stage.
        mixedEnd = Timestamps.add(time, Math.max(1, lookback));
    }

    /** Records that the next step begins at {@code time} with empty state. */
    void recordReset(long time) {
        recordCompleteState();
        inputHash = RESET_HASH;
        previousChannels = null;
        resetTime = time;
    }

    /** Records that a step reads {@code channels} from {@code from} on. Within a step, each channel has one lineage. */
    void beginStep(List<ChannelLineage> channels, long from) {
        if (previousChannels == null && from != resetTime) {
            inputHash = hashChannels(channels, Timestamps.subtract(from, 1));
        }
        for (int index = 0; previousChannels != null && index < channels.size(); index++) {
            Lineage previous = findLineage(previousChannels, channels.get(index).channelName(), index);
            if (channels.get(index).mustBeContinuous()
                    && !previous.isContinuedBy(channels.get(index).lineage(), from)) {
                recordDiscontinuity(from);
            }
        }
        previousChannels = channels;
    }

    /** Records that the step has ended at {@code to}, and returns the lineage of its output. */
    Lineage finishStep(long from, long to) {
        List<ChannelLineage> channels = Objects.requireNonNull(previousChannels);
        long initialHash = inputHash + changeHashSum;
        List<Lineage.Change> changes = new ArrayList<>();
        for (long time = from; time < to; time = findNextChange(channels, time)) {
            long newInputHash = hashChannels(channels, time);
            changeHashSum = computeChangeHashSum(time, newInputHash);
            if (!inputChanges.isEmpty() && inputChanges.getFirst().expiry() == time) {
                inputChanges.removeFirst();
            }
            if (newInputHash != inputHash && lookback > 0 && lookback != Timestamps.END) {
                inputChanges.addLast(new InputChange(Timestamps.add(time, lookback), hashPair(time, inputHash)));
            }
            inputHash = newInputHash;
            changes.add(new Lineage.Change(time, inputHash + changeHashSum));
        }
        long nextInputHash = hashChannels(channels, to);
        changes.add(new Lineage.Change(to, nextInputHash + computeChangeHashSum(to, nextInputHash)));
        Lineage lineage = Lineage.createFromChanges(initialHash, changes);
        return from == resetTime ? lineage.withResetTime(from) : lineage;
    }

    private long computeChangeHashSum(long time, long newInputHash) {
        InputChange oldest = inputChanges.peekFirst();
        return changeHashSum
                - (oldest != null && oldest.expiry() == time ? oldest.hash() : 0)
                + (newInputHash != inputHash && lookback > 0 ? hashPair(time, inputHash) : 0);
    }

    private long findNextChange(List<ChannelLineage> channels, long time) {
        long next = inputChanges.isEmpty()
                ? Timestamps.END
                : inputChanges.getFirst().expiry();
        for (ChannelLineage channel : channels) {
            next = Math.min(next, channel.lineage().findNextChange(time));
        }
        return next;
    }

    /** Channels are only ever inserted, so an earlier list has a channel at or before {@code currentIndex}, or not at all. */
    private static Lineage findLineage(List<ChannelLineage> earlierChannels, String channelName, int currentIndex) {
        for (int index = Math.min(currentIndex, earlierChannels.size() - 1); index >= 0; index--) {
            if (earlierChannels.get(index).channelName().equals(channelName)) {
                return earlierChannels.get(index).lineage();
            }
        }
        return Lineage.COMPLETE;
    }

    private static long hashChannels(List<ChannelLineage> channels, long time) {
        long sum = 0;
        boolean isAbsent = !channels.isEmpty();
        for (ChannelLineage channel : channels) {
            long hash = channel.lineage().getHash(time);
            isAbsent &= hash == Lineage.ABSENT.getHash(time);
            sum += hash == 0 ? 0 : hashPair(channel.channelName().hashCode(), hash);
        }
        // One lookback after all input has ended, a gap in the output continues its lineage.
        return isAbsent ? Lineage.ABSENT.getHash(time) : sum;
    }

    private static long hashPair(long first, long second) {
        return RowHash.mix(RowHash.mix(first) + second);
    }
}

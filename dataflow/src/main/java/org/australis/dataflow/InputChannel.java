package org.australis.dataflow;

import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.time.InputProgress;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.exchange.OpenWindows;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.lane.ChannelLineage;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;

/** One upstream feed of a stage replica, spooled to the local disk until the stable lane has read it. */
final class InputChannel implements InputProgress {
    private final String name;
    private final int port;
    private final long producerStart;
    private final Feed feed;
    private final FeedReceiver receiver;
    private final Supplier<MissingInput> producerSupplier;
    private final Supplier<List<String>> replicaSupplier;
    private boolean mustBeContinuous;
    private OpenWindows windows = OpenWindows.NONE;

    /**
     * Creates a channel.
     *
     * @param producerStart the channel has no rows before it, and {@code feed} begins no earlier
     * @param producerSupplier describes the producer as absent
     * @param replicaSupplier reads the producer's replicas from the catalog, in order of preference
     */
    InputChannel(
            String name,
            int port,
            long producerStart,
            Feed feed,
            FeedReceiver receiver,
            Supplier<MissingInput> producerSupplier,
            Supplier<List<String>> replicaSupplier) {
        this.name = name;
        this.port = port;
        this.producerStart = producerStart;
        this.feed = feed;
        this.receiver = receiver;
        receiver.enableDeferredExtension();
        this.producerSupplier = producerSupplier;
        this.replicaSupplier = replicaSupplier;
    }

    /** Makes the channel follow one replica, with copies of the others in {@code directory}, and its reader check the lineage. */
    void requireContinuity(String directory) {
        mustBeContinuous = true;
        receiver.followOneReplica(directory);
    }

    /** Sets the windows of the scan that produces the feed. */
    void setOpenWindows(OpenWindows newWindows) {
        windows = newWindows;
        receiver.setOpenWindows(newWindows);
    }

    /** As {@code FragmentInput.getRowGrid}. */
    TimeGrid getRowGrid() {
        return windows.grid();
    }

    /** As {@code FragmentInput.listLineages}. */
    ChannelLineage findLineage(long from, long to) {
        return new ChannelLineage(name, feed.findLineage(from, to), mustBeContinuous);
    }

    boolean mustBeContinuous() {
        return mustBeContinuous;
    }

    Feed getFeed() {
        return feed;
    }

    FeedReceiver getReceiver() {
        return receiver;
    }

    void updateReplicas() {
        receiver.setReplicas(replicaSupplier.get());
    }

    MissingInput describeAbsence() {
        return producerSupplier.get().withSince(feed.getStableFrontier());
    }

    @Override
    public long getStableFrontier() {
        return feed.getStableFrontier();
    }

    @Override
    public long getLiveFrontier() {
        return feed.getLiveFrontier();
    }

    @Override
    public boolean isReceivingBacklog() {
        return receiver.isFetchingStable();
    }

    @Override
    public boolean isProducerBusy() {
        return receiver.isProducerBusy();
    }

    /** As {@link Feed#findStepEnd}. No step crosses the producer's start. */
    long findStepEnd(long from, long limit, int maxRowCount) {
        return from < producerStart ? Math.min(limit, producerStart) : feed.findStepEnd(from, limit, maxRowCount);
    }

    /** Passes the rows of a span to {@code sink}, and adds what they lack to {@code missing}. */
    void read(long from, long to, ObjIntConsumer<Batch> sink, List<MissingInput> missing) {
        if (to <= producerStart) {
            return;
        }
        feed.recordConsumption(to);
        for (Segment segment : feed.read(from, to)) {
            for (Batch rows : segment.decodeParts()) {
                if (!rows.isEmpty()) {
                    sink.accept(rows, port);
                }
            }
            missing.addAll(segment.missing());
        }
        if (to > feed.getStableFrontier()) {
            missing.add(
                    feed.findGaps(from, to).isEmpty()
                            ? describeAbsence().withCause(MissingInput.Cause.BACKLOG)
                            : describeAbsence()
                                    .withSpan(AbsentSpans.createOpenSpan(Timestamps.BEGINNING, windows.lookback())));
        }
    }

    void close() {
        receiver.close();
        feed.close();
    }
}

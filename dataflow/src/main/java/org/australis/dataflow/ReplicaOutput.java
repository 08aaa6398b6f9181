package org.australis.dataflow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.stage.StageRun;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The output feeds of a stage replica, one for each partition of its consumer, with their subscribers and their digest. The last
 * stage delivers stable output only up to a durable frontier, so the end of the delivered record is known after a power loss.
 */
final class ReplicaOutput {
    private final List<Feed> feeds;
    private final List<DeliveryGate> gates = new ArrayList<>();
    private final OutputDigest digest;
    private final FrontierFinality finality;
    private final boolean isFirstRun;
    private final MissingInput absence;
    private List<MissingInput> stalledOn = List.of();
    private long stableOriginNanos = OriginTimeline.NO_ORIGIN;
    private long scanErrorCount;

    ReplicaOutput(
            Endpoint endpoint, FrontierCommitter committer, DeployedQuery query, ReplicaStore.Recovered recovered) {
        FragmentId id = recovered.store().getFragmentId();
        QueryEntry entry = query.getEntry();
        boolean isLastStage = id.isInLastStage(entry);
        absence = query.describeFragment(MissingInput.Cause.ABSENT, id.stage(), id.partition());
        feeds = recovered.store().getOutputs();
        digest = new OutputDigest(0);
        restoreTotals(recovered.checkpoint());
        DeliveredFrontier delivered = committer.recordStart(id, isLastStage);
        isFirstRun = delivered == null;
        finality = new FrontierFinality(
                query,
                id,
                endpoint.name(),
                delivered,
                isLastStage ? frontier -> committer.putFrontier(id, frontier) : _ -> {},
                endpoint.monotonicNanos());
        long durableFrontier = Math.max(recovered.findSyncedEnd(), committer.getDurableFrontier(id));
        for (Feed feed : feeds) {
            feed.limitMemory(endpoint.heap());
            long limit = isLastStage ? Math.max(feed.getRetainedFrom(), durableFrontier) : Timestamps.END;
            gates.add(new DeliveryGate(
                    endpoint.environment(),
                    new LiveBroadcaster(
                            endpoint,
                            Math.min(feed.getStableFrontier(), limit),
                            isLastStage
                                    ? LiveBroadcaster.computeSubscriberHoldNanos(
                                            endpoint.timeouts(), entry.maxDelayNanos())
                                    : 0),
                    limit,
                    absence.withCause(MissingInput.Cause.UNCOMMITTED),
                    entry.stages().get(id.stage()).deadlineNanos(),
                    entry.maxDelayNanos()));
        }
        if (isLastStage) {
            committer.setCommitListener(id, () -> gates.getFirst().raiseLimit(committer.getDurableFrontier(id)));
        }
        announceLoggedOutput();
    }

    /** Returns whether this node has certainly not run the replica before. */
    boolean isFirstRun() {
        return isFirstRun;
    }

    FrontierFinality getFinality() {
        return finality;
    }

    DeliveryGate getGate(int partition) {
        return gates.get(partition);
    }

    List<Feed> getFeeds() {
        return feeds;
    }

    /** Returns the time up to which every feed is stable. */
    long getLogEnd() {
        return feeds.stream().mapToLong(Feed::getStableFrontier).min().orElseThrow();
    }

    /** Returns when the input of the newest stable output was sent, or {@link OriginTimeline#NO_ORIGIN}. */
    long getStableOriginNanos() {
        return stableOriginNanos;
    }

    boolean isStalled() {
        return !stalledOn.isEmpty();
    }

    /** Returns the state of the output as subscribers get it. {@code run} is null if the replica has stopped. */
    StageRun.Status getStatus(@Nullable StageRun run) {
        if (run == null || isStalled()) {
            return new StageRun.Status(
                    FeedState.STALLED,
                    isStalled()
                            ? MissingInputs.mergeSilentInput(stalledOn)
                            : feeds.getFirst().getMissingAtLiveFrontier());
        }
        StageRun.Status status = run.getStatus();
        List<MissingInput> overdueOutput = gates.getFirst().describeOverdueOutput();
        return status.state() == FeedState.STABLE && !overdueOutput.isEmpty()
                ? new StageRun.Status(FeedState.TENTATIVE, overdueOutput)
                : status;
    }

    /** As {@link StageOutput#setStalledOn}. */
    void setStalledOn(List<MissingInput> cause) {
        stalledOn = cause;
        gates.forEach(gate -> gate.getBroadcaster().setStalledOn(cause));
    }

    /** Tells the subscribers whether the output may be late although input arrives. */
    void announceLag(StageRun run, long maxDelayNanos) {
        boolean isBehind = run.isOverloaded() || run.getStatus().state() == FeedState.CORRECTING;
        gates.forEach(gate -> gate.getBroadcaster().setBehind(isBehind));
        announceInput(run.findInputOriginNanos(), maxDelayNanos);
    }

    /** As {@link StageOutput#announceInput}. */
    void announceInput(long originNanos, long maxDelayNanos) {
        gates.forEach(gate -> gate.getBroadcaster().announceInput(originNanos, maxDelayNanos));
    }

    /** Declares a stall on this fragment itself. */
    void announceAbsence() {
        setStalledOn(List.of(absence));
    }

    void announceReplacement(long boundary) {
        gates.forEach(gate -> gate.getBroadcaster().announceReplacement(boundary));
    }

    OutputDigest getDigest() {
        return digest;
    }

    long getScanErrorCount() {
        return scanErrorCount;
    }

    /** As {@link StageOutput#addScanErrors}. */
    void addScanErrors(long errorCount) {
        scanErrorCount += errorCount;
    }

    /** Continues the digest and the count of scan errors from {@code checkpoint}, or from the start for null. */
    void restoreTotals(@Nullable Checkpoint checkpoint) {
        digest.skipTo(checkpoint == null ? 0 : checkpoint.digest());
        scanErrorCount = checkpoint == null ? 0 : checkpoint.scanErrorCount();
    }

    /** As {@link StageOutput#publishStable}. */
    void publishStable(EncodedBucket encoded, long originNanos) {
        finality.recordStableOutput(encoded.bucket().to(), originNanos);
        stableOriginNanos = Math.max(stableOriginNanos, originNanos);
        digest.addBucket(encoded.bucket());
        for (int index = 0; index < feeds.size(); index++) {
            Segment segment = encoded.segments().get(index);
            if (segment.to() > feeds.get(index).getStableFrontier()) {
                feeds.get(index).accept(segment);
                gates.get(index).publishStable(segment, originNanos);
            }
        }
    }

    /** As {@link StageOutput#confirm}. */
    boolean confirmSpan(Span span, long[] digests) {
        for (int index = 0; index < feeds.size(); index++) {
            if (!feeds.get(index).confirm(span, digests[index])) {
                return false;
            }
            finality.recordStableOutput(span.to(), OriginTimeline.NO_ORIGIN);
            gates.get(index).publishConfirmation(span, digests[index]);
        }
        digest.addDigest(Arrays.stream(digests).sum());
        return true;
    }

    /** Announces stable output that the logs have recovered or copied. */
    void announceLoggedOutput() {
        for (int index = 0; index < feeds.size(); index++) {
            long frontier = feeds.get(index).getStableFrontier();
            finality.recordStableOutput(frontier, OriginTimeline.NO_ORIGIN);
            gates.get(index).announceStableFrontier(frontier);
        }
    }

    /** Declares why the replica has stopped or, with {@link StopReason#NONE}, that it has not. */
    void announceFailure(StopReason reason) {
        gates.forEach(gate -> gate.announceFailure(reason));
    }

    /** See {@link LiveBroadcaster#poll}. */
    void poll(long nextPollNanos) {
        gates.forEach(gate -> gate.getBroadcaster().poll(nextPollNanos));
    }

    void close() {
        gates.forEach(DeliveryGate::close);
    }
}

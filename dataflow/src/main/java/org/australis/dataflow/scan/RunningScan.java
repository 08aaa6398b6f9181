package org.australis.dataflow.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.time.InputProgress;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FeedProvider;
import org.australis.dataflow.deployment.FragmentFailures;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.lane.Fragment;
import org.australis.dataflow.lane.FragmentOutput;
import org.australis.dataflow.lane.Lane;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.StepResources;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.LocalPartitions;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One query's scan on one ingest member. It has no log and no checkpoint: its lanes follow the live edge, and each
 * fetch recomputes its span from the ingest log.
 */
final class RunningScan implements FeedProvider, FragmentOutput {
    private static final Logger LOG = LoggerFactory.getLogger(RunningScan.class);

    /** The consumers that fail over after the first may be this far behind it. */
    private static final long CONSUMER_SKEW_NANOS = 500 * Timestamps.MILLISECOND;

    private final Environment environment;
    private final StepResources resources;
    private final RecomputationQueue recomputations;
    private final LocalPartitions partitions;
    private final DeployedQuery query;
    private final QueryPlan.StageInput step;
    private final ScanInput input;
    private final AddedSiteLabeler labeler;
    private final FragmentProgram program;
    private final List<LiveBroadcaster> broadcasters = new ArrayList<>();
    private final Fragment fragment;
    private final Clock clock;
    private final long silenceTimeoutNanos;
    private final LongConsumer errorCounter;
    /** The spans whose errors have been counted over complete input. */
    private final SpanSet countedSpans = new SpanSet();

    private boolean wasSilent;
    private boolean isBusy;
    private boolean failed;
    private boolean closed;

    /** Creates a scan whose live output begins no earlier than is needed by a consumer at {@code consumerFrontier}. */
    RunningScan(
            Endpoint endpoint,
            StepResources resources,
            RecomputationQueue recomputations,
            LocalPartitions partitions,
            DeployedQuery query,
            FeedId.Scan feed,
            ScanInput input,
            long consumerFrontier,
            LongConsumer errorCounter) {
        this.errorCounter = errorCounter;
        environment = endpoint.environment();
        this.resources = resources;
        this.recomputations = recomputations;
        this.partitions = partitions;
        this.query = query;
        this.input = input;
        labeler = new AddedSiteLabeler(query, feed);
        step = new QueryPlan.StageInput(true, feed.scan());
        clock = endpoint.environment().clock();
        silenceTimeoutNanos =
                query.getEntry().stages().get(query.findConsumerStage(step)).deadlineNanos();
        program = query.compile(step, input.describeBacklog(), feed.start());
        long stableFrontier = input.getChannels().stream()
                .mapToLong(InputProgress::getStableFrontier)
                .reduce(input.getStableLimit(), Math::min);
        long outputFrom = program.extendBackward(
                Math.max(program.start(), Math.min(consumerFrontier, stableFrontier)),
                CONSUMER_SKEW_NANOS,
                input.getRetainedFrom());
        for (int output = 0; output < query.countFeeds(step); output++) {
            broadcasters.add(new LiveBroadcaster(endpoint, outputFrom));
        }
        fragment = new Fragment(
                endpoint.environment(),
                resources,
                program,
                input.getUnion(),
                Lane.createEmpty(program, outputFrom),
                Fragment.Backlog.SKIP,
                this);
    }

    void start() {
        fragment.start();
        publishStall();
    }

    DeployedQuery getQuery() {
        return query;
    }

    ScanInput getInput() {
        return input;
    }

    AddedSiteLabeler getLabeler() {
        return labeler;
    }

    long takeBusyNanos() {
        return fragment.takeBusyNanos();
    }

    boolean isClosed() {
        return closed;
    }

    boolean isHistoryComplete() {
        return partitions.isHistoryComplete(input.getKey().partition());
    }

    /** As of the last {@link #poll}. */
    boolean isBusy() {
        return isBusy;
    }

    boolean hasSubscribers() {
        return broadcasters.stream().anyMatch(LiveBroadcaster::hasSubscribers);
    }

    /** Sources count as silent at the age at which the consumer would stop waiting, if other input had come. */
    void publishStall() {
        wasSilent = isSilent();
        List<MissingInput> cause =
                wasSilent && input.getStalledOn().isEmpty() ? input.describeSilentStreams() : input.getStalledOn();
        broadcasters.forEach(broadcaster -> broadcaster.setStalledOn(cause));
    }

    /** Polls the fragment, and publishes the stall if a silence has begun or ended. */
    void poll() {
        fragment.poll();
        isBusy = isRunning() && fragment.checkBusy();
        broadcasters.forEach(broadcaster -> broadcaster.setBusy(isBusy));
        if (isSilent() != wasSilent) {
            publishStall();
        }
    }

    private boolean isSilent() {
        return clock.monotonicNanos() - input.getLastInputNanos() > silenceTimeoutNanos;
    }

    /** Returns whether the scan has neither been closed nor failed. */
    boolean isRunning() {
        return !closed && !failed;
    }

    void close() {
        closed = true;
        fragment.close();
        broadcasters.forEach(LiveBroadcaster::close);
    }

    @Override
    public LiveBroadcaster getBroadcaster(int output) {
        return broadcasters.get(output);
    }

    @Override
    public Transfer createTransfer(Session session, int output, Span span) {

        if (output == program.outputCount()) {
            return new ProgressTransfer(session, span, input.getUnion().getStableFrontier());
        }
        return new ScanRecomputation(
                this,
                environment,
                resources,
                recomputations,
                session,
                query.compile(step, program.identity(), program.start()),
                output,
                span);
    }

    @Override
    public void emit(EncodedBucket bucket, long originNanos, boolean isRevision) {
        if (bucket.bucket().isStable() && tryPublishPause(bucket.bucket().to())) {
            return;
        }

        for (int output = 0; output < broadcasters.size(); output++) {
            Segment segment = output < program.outputCount()
                    ? bucket.segments().get(output)
                    : Segment.create(
                            bucket.bucket().from(),
                            bucket.bucket().to(),
                            Batch.EMPTY,
                            bucket.bucket().missing());
            broadcasters.get(output).publish(labeler.labelSegment(segment), originNanos, isRevision);
        }
    }

    /** Each consumer may have a span recomputed. A step that overlaps the counted spans only in part counts in full. */
    @Override
    public void recordErrors(Segment output, long errorCount) {
        if (!countedSpans.contains(output.from(), output.to())) {
            errorCounter.accept(errorCount);
            if (MissingInputs.weighAbsentInput(output.missing()) == 0) {
                countedSpans.add(output.from(), output.to());
            }
        }
    }

    @Override
    public boolean confirm(Span span, long[] digests) {
        for (int output = 0; output < broadcasters.size(); output++) {
            broadcasters
                    .get(output)
                    .publishConfirmation(
                            span, output < digests.length ? digests[output] : RowHash.computeDigest(Batch.EMPTY));
        }
        return true;
    }

    @Override
    public void announceSkippedBacklog(long frontier) {
        if (!tryPublishPause(frontier)) {
            broadcasters.forEach(broadcaster -> broadcaster.announceStableFrontier(frontier));
        }
    }

    /** The spans of a pause have no origin, but they are no backlog: consumers wait for them against the deadlines of other input. */
    private boolean tryPublishPause(long frontier) {
        if (!input.isPausedSince(program.findWarmUpStart(broadcasters.getFirst().getStableFrontier()))) {
            return false;
        }

        broadcasters.forEach(broadcaster -> broadcaster.publishEmptySpan(frontier));
        return true;
    }

    @Override
    public void onFailure(RuntimeException error) {
        if (FragmentFailures.isPermanent(error)) {
            String reason = FragmentFailures.report(
                    query.getEntry().name() + ", scan of " + input.getKey().partition(), error);
            failed = true;
            fragment.close();
            fragment.discardState();
            broadcasters.forEach(broadcaster -> broadcaster.announceFailure(StopReason.createFailure(reason)));
        } else {
            LOG.debug("Restarting a scan of query {}: {}", query.getEntry().name(), error.getMessage());
            close();
        }
    }
}

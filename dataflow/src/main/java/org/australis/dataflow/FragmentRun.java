package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.LineageReset;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.lane.Fragment;
import org.australis.dataflow.lane.FragmentOutput;
import org.australis.dataflow.lane.Lane;
import org.australis.dataflow.stage.RestoredState;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.stage.StageRun;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.StepResources;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** A {@link Fragment} over {@link StageInputs}. */
final class FragmentRun implements StageRun, FragmentOutput {
    private final Endpoint endpoint;
    private final StepResources resources;
    private final PollPacer pollPacer;
    private final OutputRecency recency;
    private final StageOutput output;
    private final List<LiveBroadcaster> broadcasters;
    private final StageInputs inputs;
    private final BacklogController backlog;
    private FragmentProgram program;
    private Fragment fragment;
    private boolean isBusy;
    private boolean closed;

    FragmentRun(
            Endpoint endpoint,
            StepResources resources,
            DeployedQuery query,
            FragmentId id,
            PollPacer pollPacer,
            OutputRecency recency,
            FragmentProgram program,
            StableState state,
            StageOutput output) {
        this.endpoint = endpoint;
        this.resources = resources;
        this.pollPacer = pollPacer;
        this.recency = recency;
        this.program = program;
        this.output = output;
        broadcasters = IntStream.range(0, output.getFeeds().size())
                .mapToObj(output::getBroadcaster)
                .toList();
        inputs = new StageInputs(endpoint, query, id, state.getCursor(), output::onFailure);
        backlog = new BacklogController(
                endpoint, query, id, inputs, endpoint.capacities().spoolQuotaBytes());
        fragment = createFragment(state);
    }

    BacklogController getBacklogController() {
        return backlog;
    }

    @Override
    public void start() {
        broadcasters.forEach(broadcaster -> broadcaster.setResetListener(this::updateResetRequest));
        fragment.start();
    }

    @Override
    public void poll() {
        inputs.poll();
        if (closed) {
            return;
        }
        List<MissingInput> stallCause = fragment.isOutputSuspended()
                ? List.of(program.identity().withCause(MissingInput.Cause.ABSENT))
                : inputs.findStallCause();
        if (stallCause != null) {
            output.setStalledOn(stallCause);
        }
        setBusy(fragment.checkBusy());
        updateResetRequest();
        checkProducers();
        if (!closed) {
            controlBacklog();
        }
    }

    @Override
    public boolean isOutdated() {
        return inputs.isOutdated();
    }

    @Override
    public boolean tryUpdateStreams() {
        return inputs.tryUpdateStreams();
    }

    @Override
    public void updateProducers() {
        inputs.updateReplicas();
    }

    @Override
    public void reportCheckpoint(long cursor) {
        inputs.reportCheckpoint(cursor);
    }

    @Override
    public StableState getStableState() {
        return new LaneState(fragment.getStableLane());
    }

    @Override
    public boolean isStepRunning() {
        return fragment.isStepRunning();
    }

    @Override
    public void runWithStableState(Runnable task) {
        fragment.runWithStableState(task);
    }

    @Override
    public void adoptState(long cursor, Supplier<@Nullable RestoredState> restorer) {
        Fragment current = fragment;
        if (backlog.tryRecordIntermediateCopy()) {
            // With a long lookback, a new tentative lane would first have to process the rest of the backlog.
            current.runWithIdleTentativeLane(() -> {
                try {
                    Lane tentativeLane = current.findTentativeLaneAfter(cursor);
                    replaceFragment(restorer.get(), tentativeLane);
                } catch (UncheckedIOException | AustralisException exception) {
                    output.onFailure(exception);
                }
            });
        } else {
            replaceFragment(restorer.get(), null);
        }
    }

    @Override
    public @Nullable String findCopySource() {
        return backlog.findCopySource();
    }

    @Override
    public void endStandby() {
        backlog.endStandby();
    }

    @Override
    public boolean isInputTrimmed() {
        return inputs.isTrimmed();
    }

    @Override
    public boolean isInputTrimmedEverywhere() {
        return inputs.isTrimmedEverywhere();
    }

    @Override
    public Status getStatus() {
        if (fragment.getState() != FeedState.STABLE) {
            return new Status(fragment.getState(), output.getFeeds().getFirst().getMissingAtLiveFrontier());
        }
        List<MissingInput> missing =
                recency.findBacklog(endpoint.monotonicNanos(), inputs, program, getStableFrontier());
        return new Status(missing.isEmpty() ? FeedState.STABLE : FeedState.CORRECTING, missing);
    }

    @Override
    public boolean isBusy() {
        return isBusy;
    }

    @Override
    public boolean isOverloaded() {
        return fragment.isOverloaded();
    }

    @Override
    public long takeBusyNanos() {
        return fragment.takeBusyNanos();
    }

    @Override
    public StableState close() {
        closed = true;
        setBusy(false);
        broadcasters.forEach(broadcaster -> broadcaster.setResetListener(() -> {}));
        StableState state = getStableState();
        if (fragment.isStepRunning()) {
            state.discard();
        }
        fragment.close();
        inputs.close();
        return state;
    }

    @Override
    public void emit(EncodedBucket encoded, long originNanos, boolean isRevision) {
        Bucket bucket = encoded.bucket();
        if (!isRevision) {
            recency.recordOutput(originNanos);
        }
        if (originNanos != OriginTimeline.NO_ORIGIN && bucket.to() > getLiveFrontier()) {
            pollPacer.recordOutput(endpoint.monotonicNanos());
        }
        if (bucket.isStable()) {
            output.publishStable(encoded, originNanos);
            inputs.trim(fragment.getOldestCursor());
        } else {
            publishTentative(encoded, originNanos, isRevision);
        }
    }

    @Override
    public boolean confirm(Span span, long[] digests) {
        inputs.trim(fragment.getOldestCursor());
        return output.confirm(span, digests);
    }

    @Override
    public void onFailure(RuntimeException error) {
        output.onFailure(error);
    }

    /** Stores a bucket, and pushes what is new of it. */
    private void publishTentative(EncodedBucket encoded, long originNanos, boolean isRevision) {
        // Such a revision has read all input of the version that it replaces.
        boolean isImprovement = isRevision
                && inputs.getEvictedEnd()
                        <= program.findWarmUpStart(encoded.bucket().from());
        for (int index = 0; index < broadcasters.size(); index++) {
            Feed feed = output.getFeeds().get(index);
            Segment segment = encoded.segments().get(index);
            if (encoded.overwritesSpan()) {
                if (!feed.overwriteSpan(segment).isEmpty()) {
                    output.pushTentative(index, segment, originNanos, isRevision);
                }
                continue;
            }
            boolean isPublished = false;
            for (Segment part : isImprovement ? feed.labelAsImprovement(segment) : List.of(segment)) {
                if (part.to() > feed.getStableFrontier()
                        && !feed.accept(part, true).isEmpty()) {
                    output.pushTentative(index, part, originNanos, isRevision);
                    isPublished = true;
                }
            }
            // A revision that lacks more than the stored version may still be the only one with some reachable input.
            if (!isPublished && !feed.findSpansLackingInputOf(segment).isEmpty()) {
                output.pushTentative(index, segment, originNanos, isRevision);
            }
        }
    }

    private Fragment createFragment(StableState state) {
        return new Fragment(
                endpoint.environment(),
                resources,
                program,
                inputs.getUnion(),
                LaneState.toLane(state),
                Fragment.Backlog.PROCESS,
                this);
    }

    private void replaceFragment(@Nullable RestoredState state, @Nullable Lane tentativeLane) {
        if (state == null) {
            return;
        }
        fragment.close();
        program = state.getProgram();
        fragment = createFragment(state);
        backlog.skipTo(state.getCursor());
        if (tentativeLane != null) {
            fragment.adoptTentativeLane(tentativeLane);
        }
        fragment.start();
    }

    /** A stage records its own failure, so it is only passed on. A scan has no replicas, so its consumer fails for it. */
    private void checkProducers() {
        StopReason scanFailure = inputs.findUpstreamFailure(true);
        if (scanFailure != null) {
            output.onInputFailure(scanFailure.message());
            return;
        }
        output.setProducerFailure(
                inputs.findFailedInputEnd() <= getStableFrontier() ? inputs.findUpstreamFailure(false) : null);
        if (!closed && inputs.isTrimmedEverywhere()) {
            output.onInputLost(inputs.findIngestRetainedFrom());
        }
    }

    private void controlBacklog() {
        backlog.update(getStableFrontier(), getLiveFrontier(), output.isStalled(), fragment.lacksCurrentInput());
        inputs.trim(fragment.getOldestCursor());
        fragment.poll();
    }

    private void updateResetRequest() {
        if (program.lineageRole().tracksLineage()) {
            LineageReset requested = null;
            for (LiveBroadcaster broadcaster : broadcasters) {
                requested = LineageReset.selectLater(requested, broadcaster.findUnanimousReset());
            }
            inputs.requestReset(LineageReset.selectLater(fragment.updateResetRequest(), requested));
        }
    }

    private void setBusy(boolean newIsBusy) {
        isBusy = newIsBusy;
        broadcasters.forEach(broadcaster -> broadcaster.setBusy(newIsBusy));
    }

    private long getStableFrontier() {
        return fragment.getStableLane().getOutputFrontier();
    }

    private long getLiveFrontier() {
        return output.getFeeds().getFirst().getLiveFrontier();
    }
}

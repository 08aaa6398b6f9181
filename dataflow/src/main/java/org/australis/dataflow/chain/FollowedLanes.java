package org.australis.dataflow.chain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.stage.BufferedPipeline;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.engine.StateFootprint;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/** The lanes of one tree at one stage. Their state and output are a function of the tree's events. */
final class FollowedLanes {
    /** While the result is this far behind, the delay of a confirmation does not matter to it. */
    private static final long MIN_DISTANT_LAG = 5 * Timestamps.SECOND;

    private static final class Lane {
        final BufferedPipeline pipeline;
        Label label = Label.STABLE;

        /** As of the end of the last step or of the fork. A worker may be using the pipeline. */
        List<StateFootprint> footprints = List.of();

        boolean hasStepped;

        /** The output that ends at the cursor, if it awaits confirmation. */
        @Nullable
        PendingOutput lastOutput;

        Lane(BufferedPipeline pipeline) {
            this.pipeline = pipeline;
            measureState();
        }

        void measureState() {
            footprints = new ArrayList<>(1);
            pipeline.collectFootprint(footprints);
        }

        long estimateForkBytes() {
            return footprints.stream()
                    .mapToLong(StateFootprint::getMutableBytes)
                    .sum();
        }
    }

    private final ChainContext context;
    private final LaneTree tree;
    private final FragmentProgram program;
    private final LocalReplica replica;
    private final @Nullable HeldOutput result;
    private final Supplier<LaneMessage.Demand> consumerDemand;
    private final ChunkRunner runner;
    private final OriginTimeline timeline;
    private final Map<Integer, Lane> lanes = new TreeMap<>();
    private final PriorityQueue<PendingOutput> pendingOutputs =
            new PriorityQueue<>(Comparator.comparingLong(PendingOutput::getFrom));
    private long frontier = Timestamps.BEGINNING;
    private Label newestLabel = Label.STABLE;
    private boolean isNewestOutputLate;
    private boolean hasLiveOutput;

    /** The memory for the next snapshot, which the head takes without asking. */
    private long reservedBytes;

    /** Whether the stable lane has passed output before the head confirmed it, and so waited for nothing. */
    private boolean isConfirmationLate;

    /** The last stage passes its output to {@code result}. Any other has none. */
    FollowedLanes(
            ChainContext context,
            LaneTree tree,
            FragmentProgram program,
            LocalReplica replica,
            @Nullable HeldOutput result,
            Supplier<LaneMessage.Demand> consumerDemand) {
        this.consumerDemand = consumerDemand;
        this.context = context;
        this.tree = tree;
        this.program = program;
        this.replica = replica;
        this.result = result;
        timeline = new OriginTimeline(
                context.query().getEntry().stages().getFirst().deadlineNanos() / 2);
        runner = new ChunkRunner(context, program, tree.route().headFragment().equals(context.fragment()));
    }

    /** Returns the end of the newest output. */
    long getFrontier() {
        return frontier;
    }

    /** Returns whether the tree is a successor whose output has not reached the live input yet. */
    boolean isCatchingUp() {
        return tree.generation() > 0 && !hasLiveOutput;
    }

    Label getNewestLabel() {
        return newestLabel;
    }

    /** Returns whether the newest output has missed {@code max_delay}, and is not far ahead of {@code stableFrontier}. */
    boolean isSlowerThanCorrection(long stableFrontier) {
        return isNewestOutputLate && frontier < Timestamps.add(stableFrontier, Timeliness.MAX_AWAITED_BACKLOG);
    }

    /** Adds the states that the output needs. The root takes no memory of its own until the stable lane has left it. */
    void collectLaneFootprints(List<StateFootprint> footprints) {
        lanes.forEach((number, lane) -> {
            if (number == LaneEvent.STABLE_ROOT
                    ? lane.pipeline.getCursor() != replica.getStableState().getCursor()
                    : lane.hasStepped) {
                footprints.addAll(lane.footprints);
            }
        });
        for (PendingOutput output : pendingOutputs) {
            if (!output.getFinalFootprints().isEmpty()
                    && lanes.values().stream().noneMatch(lane -> output.equals(lane.lastOutput))) {
                footprints.addAll(output.getFinalFootprints());
            }
        }
    }

    /** Adds the states of the other lanes, which have never stepped. */
    void collectSnapshotFootprints(List<StateFootprint> footprints) {
        lanes.forEach((number, lane) -> {
            if (number != LaneEvent.STABLE_ROOT && !lane.hasStepped) {
                footprints.addAll(lane.footprints);
            }
        });
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    /** Returns whether the node has set aside the memory for a copy of any lane. */
    boolean tryReserveSnapshot() {
        if (findPendingRootTime() != Timestamps.END) {
            return false;
        }
        long byteCount =
                lanes.values().stream().mapToLong(Lane::estimateForkBytes).max().orElse(0);
        boolean isReserved = byteCount <= reservedBytes
                || context.resources().memory().tryReserveSnapshot(byteCount - reservedBytes);
        reservedBytes = isReserved ? byteCount : 0;
        return isReserved;
    }

    /** Returns the time at which the stable lane must stop for {@link #tryCopyRoot}, or {@code Timestamps.END}. */
    long findPendingRootTime() {
        return tree.hasStableRoot() && !lanes.containsKey(LaneEvent.STABLE_ROOT)
                ? Math.max(tree.rootTime(), program.start())
                : Timestamps.END;
    }

    /** Takes the root from the stable lane, if that is at its time. */
    void tryCopyRoot() {
        long rootTime = findPendingRootTime();
        StableState stable = replica.getStableState();
        if (rootTime != Timestamps.END && stable.getCursor() == rootTime && stable.isUsable()) {
            lanes.put(
                    LaneEvent.STABLE_ROOT,
                    new Lane(new BufferedPipeline(program, stable.getPipeline().fork(), rootTime)));
            replica.resumeStableLane();
        }
    }

    /** Returns the event for the next stage. The future must complete before the next call. */
    CompletableFuture<LaneEvent> applyEvent(LaneEvent event) {
        switch (event) {
            case LaneEvent.Fork fork -> {
                BufferedPipeline pipeline = fork.parent() == LaneEvent.EMPTY_STATE
                        ? new BufferedPipeline(program, null, Math.max(fork.time(), program.start()))
                        : tryForkState(getLane(fork.parent()));
                if (pipeline == null) {
                    return CompletableFuture.failedFuture(new AustralisException(
                            AustralisException.Code.LIMIT_EXCEEDED, "the node lacks memory for a copy of its state"));
                }
                lanes.put(fork.lane(), new Lane(pipeline));
            }
            case LaneEvent.Discard discard -> lanes.remove(discard.lane());
            case LaneEvent.Confirm confirm -> {
                isConfirmationLate &= confirm.to() <= replica.getStableState().getOutputFrontier();
                while (!pendingOutputs.isEmpty() && pendingOutputs.element().getFrom() < confirm.to()) {
                    pendingOutputs.remove().resolveWith(confirm);
                    replica.resumeStableLane();
                }
            }
            case LaneEvent.Step step -> {
                return beginStep(getLane(step.lane()), step);
            }
        }
        return CompletableFuture.completedFuture(event);
    }

    /** Frees all state. A running step then fails or is ignored. */
    void close() {
        runner.cancelChunk();
        lanes.clear();
        reservedBytes = 0;
        rejectPendingOutputs();
    }

    /** Returns null if the node lacks the memory. */
    private @Nullable BufferedPipeline tryForkState(Lane lane) {
        long byteCount = lane.estimateForkBytes() - reservedBytes;
        if (byteCount > 0 && !context.resources().memory().tryReserveForemostLane(byteCount)) {
            return null;
        }
        reservedBytes = 0;
        return lane.pipeline.createFork();
    }

    private CompletableFuture<LaneEvent> beginStep(Lane lane, LaneEvent.Step step) {
        lane.hasStepped = true;
        if (step.newLabel() != null) {
            lane.label = step.newLabel()
                    .withEntries(tree.route().omittedFragments().stream()
                            .map(fragment -> context.query()
                                    .describeFragment(MissingInput.Cause.ABSENT, fragment.stage(), fragment.partition())
                                    .withSince(Math.max(
                                            tree.rootTime(),
                                            replica.getStableState().getOutputFrontier())))
                            .toList());
        }

        boolean isConfirmable = !step.isWarmUp() && lane.label.isComplete() && needsConfirmation(lane, step);
        if (lane.lastOutput != null) {
            lane.lastOutput.setFinalState(isConfirmable ? null : tryForkState(lane), lane.footprints);
            lane.lastOutput = null;
        }
        List<LaneEvent.Rows> input = new ArrayList<>();
        List<LaneEvent.Rows> output = new ArrayList<>();
        step.rows().forEach(rows -> (rows.consumer().equals(context.fragment()) ? input : output).add(rows));
        if (isConfirmable && lane.pipeline.getCursor() < step.to()) {
            replica.addPendingInput(new Span(lane.pipeline.getCursor(), step.to()), lane.label, input);
        }
        return continueStep(lane, step.withRows(output), input, isConfirmable);
    }

    /** A stable lane that is nearly current computes its output, because a confirmation would delay it, unless the result is far behind. */
    private boolean needsConfirmation(Lane lane, LaneEvent.Step step) {
        long stableFrontier = replica.getStableState().getOutputFrontier();
        if (!pendingOutputs.isEmpty() && pendingOutputs.element().getTo() <= stableFrontier) {
            isConfirmationLate = true;
            rejectPendingOutputs();
        }
        timeline.record(lane.pipeline.getCursor(), step.to(), step.originNanos());
        timeline.advanceClock(context.getNowNanos());
        LaneMessage.Demand demand = consumerDemand.get();
        boolean isResultDistant =
                demand.isResultLate() && Timestamps.add(demand.resultFrontier(), MIN_DISTANT_LAG) < stableFrontier;
        boolean isLate = !replica.isCurrent()
                && (step.originNanos() == OriginTimeline.NO_ORIGIN || timeline.getOverdueFrontier() > stableFrontier);
        return !isConfirmationLate && lane.pipeline.getCursor() >= stableFrontier && (isLate || isResultDistant);
    }

    private void rejectPendingOutputs() {
        pendingOutputs.forEach(output -> output.resolveWith(null));
        pendingOutputs.clear();
    }

    /** Adds the output of the remaining chunks to the rows of {@code step}. */
    private CompletableFuture<LaneEvent> continueStep(
            Lane lane, LaneEvent.Step step, List<LaneEvent.Rows> input, boolean isConfirmable) {
        long quotaBytes = context.endpoint().capacities().getSegmentQuotaBytes();
        if (step.estimateBytes() > quotaBytes) {
            return CompletableFuture.failedFuture(new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the output of one step exceeds the memory quota of " + quotaBytes + " bytes"));
        }
        if (lane.pipeline.getCursor() < step.to()) {
            return runner.runChunk(
                            lane.pipeline,
                            input,
                            step.to(),
                            result != null || isConfirmable ? lane.label : Label.STABLE)
                    .thenCompose(chunk -> {
                        collectChunk(lane, step, chunk, isConfirmable);
                        return continueStep(lane, step, List.of(), isConfirmable);
                    });
        }
        lane.measureState();
        if (lane.lastOutput != null) {
            lane.lastOutput.setFinalState(lane.pipeline, lane.footprints);
        }

        boolean isLate = step.originNanos()
                < context.getNowNanos() - context.query().getEntry().maxDelayNanos();
        if (!step.isWarmUp() && step.to() >= frontier) {
            frontier = step.to();
            newestLabel = lane.label;
            hasLiveOutput |= step.originNanos() != OriginTimeline.NO_ORIGIN;
            isNewestOutputLate = isLate;
        } else if (!step.isWarmUp()) {
            // While the source that is furthest ahead is silent, the live input of all others is behind the frontier.
            isNewestOutputLate &= isLate;
        }
        return CompletableFuture.completedFuture(step);
    }

    private void collectChunk(Lane lane, LaneEvent.Step step, ChunkRunner.Chunk chunk, boolean isConfirmable) {
        EncodedBucket output = chunk.output();
        if (result == null) {
            step.rows()
                    .addAll(context.graph()
                            .addressRows(
                                    new QueryPlan.StageInput(
                                            false, context.fragment().stage()),
                                    context.fragment().partition(),
                                    output));
        } else if (!step.isWarmUp()) {
            result.addBucket(tree.route(), output, step.originNanos());
        }
        if (isConfirmable) {
            lane.lastOutput = new PendingOutput(
                    step.lane(), output.bucket().from(), output.bucket().to());
            pendingOutputs.add(lane.lastOutput);
            int stage = context.fragment().stage();
            boolean countsScanErrors =
                    stage < step.scanErrorCounts().size() && output.bucket().to() == step.to();
            replica.addPendingOutput(
                    output,
                    lane.lastOutput,
                    countsScanErrors ? step.scanErrorCounts().get(stage) : 0,
                    chunk.errorCount());
        }
    }

    private Lane getLane(int number) {
        return Objects.requireNonNull(lanes.get(number));
    }
}

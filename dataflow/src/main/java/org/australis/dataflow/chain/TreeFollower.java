package org.australis.dataflow.chain;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.stage.BufferedPipeline;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the events of one tree to the stage of a replica. It decides nothing, so all replicas of a fragment emit equal events. */
final class TreeFollower {
    private static final Logger LOG = LoggerFactory.getLogger(TreeFollower.class);

    /** {@code IDLE} alternates with each of the next two, and any state can change to {@code ENDED}. */
    private enum State {
        /** It waits for the next event from some sender, or for its consumers. */
        IDLE,
        /** The next event forks the root, which the stable lane has not reached. */
        AWAITING_ROOT,
        /** It computes a step. */
        RUNNING,
        /** It has no state, and refuses all events. */
        ENDED
    }

    private static final class FollowedLane {
        final BufferedPipeline pipeline;
        Label label = Label.STABLE;
        long stateBytes;

        FollowedLane(BufferedPipeline pipeline) {
            this.pipeline = pipeline;
        }
    }

    private final ChainContext context;
    private final LaneTree tree;
    private final FragmentProgram program;
    private final ChainInputs inputs;
    private final EventLog log;
    private final @Nullable HeldOutput result;
    private final ChunkRunner runner;
    private final Map<PlanFragment, ArrayDeque<LaneMessage.Event>> inboxesBySender = new TreeMap<>();
    private final Map<Integer, FollowedLane> lanes = new TreeMap<>();
    private final long creationNanos;
    private State state = State.IDLE;
    private long nextSequence;
    private long unacknowledgedBytes;
    private long lastOfferNanos;
    private long frontier = Timestamps.BEGINNING;
    private Label newestLabel = Label.STABLE;

    /** The last stage passes its output to {@code result}. Any other has none, and appends its events to {@code log}. */
    TreeFollower(
            ChainContext context,
            LaneTree tree,
            FragmentProgram program,
            ChainInputs inputs,
            EventLog log,
            @Nullable HeldOutput result) {
        this.context = context;
        this.tree = tree;
        this.program = program;
        this.inputs = inputs;
        this.log = log;
        this.result = result;
        runner = new ChunkRunner(context, program);
        creationNanos = context.getNowNanos();
        lastOfferNanos = creationNanos;
        inputs.listSenders(tree).forEach(sender -> inboxesBySender.put(sender, new ArrayDeque<>()));
        if (inboxesBySender.isEmpty() || tree.route().omittedFragments().contains(context.fragment())) {
            refuseTree("it omits this fragment");
        }
    }

    LaneTree getTree() {
        return tree;
    }

    /** Returns the end of the newest output. */
    long getFrontier() {
        return frontier;
    }

    Label getNewestLabel() {
        return newestLabel;
    }

    boolean hasEnded() {
        return state == State.ENDED;
    }

    boolean isViable() {
        return !hasEnded()
                && (state != State.AWAITING_ROOT || context.getNowNanos() - creationNanos < context.getSlackNanos())
                && inputs.isViable(tree);
    }

    /** Returns whether no producer offers the tree, and it either has no use or can no longer be continued. */
    boolean checkExpiry(long stableFrontier) {
        if (inputs.isOffered(tree)) {
            lastOfferNanos = context.getNowNanos();
            return false;
        }
        return frontier <= stableFrontier || context.getNowNanos() - lastOfferNanos > context.getRetentionNanos();
    }

    long countStateBytes() {
        return lanes.values().stream().mapToLong(lane -> lane.stateBytes).sum();
    }

    /** Returns the time at which the stable lane must stop for {@link #tryCopyRoot}, or {@code Timestamps.END}. */
    long findPendingRootTime() {
        return tree.hasStableRoot() && !hasEnded() && !lanes.containsKey(LaneEvent.STABLE_ROOT)
                ? Math.max(tree.rootTime(), program.start())
                : Timestamps.END;
    }

    /** Returns whether it has taken the root from {@code stable}. */
    boolean tryCopyRoot(StableState stable) {
        long rootTime = findPendingRootTime();
        if (rootTime == Timestamps.END || stable.getCursor() != rootTime || !stable.isUsable()) {
            return false;
        }
        lanes.put(
                LaneEvent.STABLE_ROOT,
                new FollowedLane(
                        new BufferedPipeline(program, stable.getPipeline().fork(), rootTime)));
        return true;
    }

    LaneMessage.Acknowledgement createAcknowledgement() {
        return new LaneMessage.Acknowledgement(
                tree.id(), hasEnded() ? LaneMessage.Acknowledgement.REFUSED : nextSequence);
    }

    /** Ignores an event that another replica of {@code sender} has delivered. */
    void acceptEvent(PlanFragment sender, LaneMessage.Event event) {
        ArrayDeque<LaneMessage.Event> inbox = inboxesBySender.get(sender);
        if (inbox != null && event.sequence() == nextSequence + inbox.size()) {
            inbox.add(event);
            context.requestUpdate();
        } else if (inbox != null && event.sequence() > nextSequence + inbox.size()) {
            refuseTree("the events before " + event.sequence() + " are missing");
        }
    }

    /** Returns whether all senders have delivered the next event, and nothing postpones it. */
    boolean hasNextEvent() {
        return state == State.IDLE
                && inboxesBySender.values().stream().noneMatch(ArrayDeque::isEmpty)
                && log.isWritable();
    }

    /** Applies the next event if it can, and returns whether it did. */
    boolean tryApplyEvent(long stableCursor) {
        if (state != State.AWAITING_ROOT && !hasNextEvent()) {
            return false;
        }
        LaneEvent event = inboxesBySender.values().iterator().next().element().event();
        if (event instanceof LaneEvent.Fork fork
                && fork.parent() == LaneEvent.STABLE_ROOT
                && !lanes.containsKey(fork.parent())) {
            state = State.AWAITING_ROOT;
            if (stableCursor > findPendingRootTime()) {
                refuseTree("the stable lane has passed its root");
            }
            return false;
        }
        state = State.IDLE;
        List<LaneEvent.Rows> rows = removeEvents();
        switch (event) {
            case LaneEvent.Fork fork -> {
                lanes.put(
                        fork.lane(),
                        new FollowedLane(
                                fork.parent() == LaneEvent.EMPTY_STATE
                                        ? new BufferedPipeline(program, null, Math.max(fork.time(), program.start()))
                                        : getLane(fork.parent()).pipeline.createFork()));
                forwardEvent(event);
            }
            case LaneEvent.Discard discard -> {
                lanes.remove(discard.lane());
                forwardEvent(event);
            }
            case LaneEvent.Step step -> beginStep(step, rows);
        }
        return true;
    }

    /** Ends the follower, and tells the producers not to wait for it. */
    void refuseTree(String reason) {
        LOG.debug("{} cannot follow {}: {}", program.name(), tree, reason);
        close();
        inputs.sendToAll(createAcknowledgement());
    }

    void close() {
        if (state == State.RUNNING) {
            lanes.values().forEach(lane -> lane.pipeline.getPipeline().cancel());
        }
        state = State.ENDED;
        lanes.clear();
        inboxesBySender.clear();
    }

    /** Removes the next event of each sender, and returns their rows. All senders forward the same scan output. */
    private List<LaneEvent.Rows> removeEvents() {
        List<LaneEvent.Rows> allRows = new ArrayList<>();
        boolean isFirstSender = true;
        for (ArrayDeque<LaneMessage.Event> inbox : inboxesBySender.values()) {
            LaneMessage.Event message = inbox.remove();
            unacknowledgedBytes += message.byteCount();
            if (message.event() instanceof LaneEvent.Step step) {
                for (LaneEvent.Rows rows : step.rows()) {
                    if (isFirstSender
                            || !context.query()
                                    .getStage(rows.consumer().stage())
                                    .inputs()
                                    .get(rows.port())
                                    .scan()) {
                        allRows.add(rows);
                    }
                }
            }
            isFirstSender = false;
        }
        nextSequence++;
        if (unacknowledgedBytes >= context.logMemory().getWindowBytes() / 4) {
            unacknowledgedBytes = 0;
            inputs.sendToAll(createAcknowledgement());
        }
        return allRows;
    }

    private void beginStep(LaneEvent.Step step, List<LaneEvent.Rows> allRows) {
        FollowedLane lane = getLane(step.lane());
        if (step.newLabel() != null) {
            lane.label = step.newLabel()
                    .withEntries(tree.route().omittedFragments().stream()
                            .map(fragment -> context.query()
                                    .describeFragment(MissingInput.Cause.ABSENT, fragment.stage(), fragment.partition())
                                    .withSince(tree.rootTime()))
                            .toList());
        }
        List<LaneEvent.Rows> input = new ArrayList<>();
        List<LaneEvent.Rows> output = new ArrayList<>();
        allRows.forEach(rows -> (rows.consumer().equals(context.fragment()) ? input : output).add(rows));
        state = State.RUNNING;
        // The event loop creates the pipeline, because it may have to cancel it.
        lane.stateBytes = lane.pipeline.getPipeline().estimateStateBytes();
        continueStep(lane, step, input, output);
    }

    private void continueStep(
            FollowedLane lane, LaneEvent.Step step, List<LaneEvent.Rows> input, List<LaneEvent.Rows> output) {
        if (step.withRows(output).estimateBytes()
                > context.endpoint().capacities().getFragmentQuotaBytes()) {
            refuseTree("the output of one step exceeds the fragment's memory quota");
        } else if (lane.pipeline.getCursor() < step.to()) {
            Futures.addCallbacks(
                    runner.runChunk(lane.pipeline, input, step.to(), result == null ? Label.STABLE : lane.label),
                    chunk -> {
                        if (!hasEnded()) {
                            collectChunk(step, chunk, output);
                            continueStep(lane, step, List.of(), output);
                        }
                    },
                    error -> {
                        if (!hasEnded()) {
                            LOG.warn("Discarding tentative output of {}: {}", program.name(), error.getMessage());
                            refuseTree("a step has failed");
                        }
                    });
        } else {
            state = State.IDLE;
            lane.stateBytes = lane.pipeline.getPipeline().estimateStateBytes();
            if (!step.isWarmUp() && step.to() >= frontier) {
                frontier = step.to();
                newestLabel = lane.label;
            }
            forwardEvent(step.withRows(output));
            context.requestUpdate();
        }
    }

    private void collectChunk(LaneEvent.Step step, EncodedBucket chunk, List<LaneEvent.Rows> output) {
        if (result == null) {
            output.addAll(context.graph()
                    .addressRows(
                            new QueryPlan.StageInput(false, context.fragment().stage()), chunk));
        } else if (!step.isWarmUp()) {
            result.addBucket(tree.route(), chunk, step.originNanos());
        }
    }

    private void forwardEvent(LaneEvent event) {
        if (result == null) {
            log.appendEvent(event);
        }
    }

    private FollowedLane getLane(int number) {
        return Objects.requireNonNull(lanes.get(number));
    }
}

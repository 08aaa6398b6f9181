package org.australis.dataflow.chain;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives the events of one tree from any replica of each sender, and applies each of them once to its {@link FollowedLanes}. */
final class TreeFollower {
    private static final Logger LOG = LoggerFactory.getLogger(TreeFollower.class);

    /** {@code IDLE} alternates with each of the next two, and any state can change to {@code ENDED}. */
    private enum State {
        /** It waits for the next event from some sender, or for its consumers. */
        IDLE,
        /** The next event forks the root, which the stable lane has not reached. */
        AWAITING_ROOT,
        /** It applies an event. */
        RUNNING,
        /** It has no state, and refuses all events. */
        ENDED
    }

    private final ChainContext context;
    private final LaneTree tree;
    private final ChainInputs inputs;
    private final FollowedLanes lanes;
    private final EventLog log;
    private final Map<PlanFragment, ArrayDeque<LaneMessage.Event>> inboxesBySender = new TreeMap<>();
    private final long creationNanos;
    private State state = State.IDLE;
    private boolean isStandby;
    private boolean hasMissedRoot;
    private LaneMessage.Flow flow = LaneMessage.Flow.OPEN;
    private long nextSequence;
    private long unacknowledgedBytes;
    private long lastOfferNanos;

    /** {@code log} gets the events for the next stage. */
    TreeFollower(ChainContext context, LaneTree tree, ChainInputs inputs, FollowedLanes lanes, EventLog log) {
        this.context = context;
        this.tree = tree;
        this.inputs = inputs;
        this.lanes = lanes;
        this.log = log;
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

    FollowedLanes getLanes() {
        return lanes;
    }

    boolean hasEnded() {
        return state == State.ENDED;
    }

    /** Returns whether it has ended because the stable lane had passed the root. */
    boolean hasMissedRoot() {
        return hasMissedRoot;
    }

    /** Returns whether the tree was first offered less than the slack ago. */
    boolean isNew() {
        return context.getNowNanos() - creationNanos < context.getSlackNanos();
    }

    /** Returns whether the tree advances on every stage up to this one. */
    boolean isViable() {
        return !hasEnded()
                && !isStandby
                && (state != State.AWAITING_ROOT || isNew())
                && (inputs.getSummary().viableTreeIds().contains(tree.id()) || (isNew() && isLocalTree()));
    }

    /** The offer of such a tree arrives only after this replica has begun to follow it. */
    private boolean isLocalTree() {
        return tree.route().headFragment().equals(context.fragment())
                && tree.route().headNode().equals(context.endpoint().name());
    }

    /** A standby gets and applies no event. It can continue while the senders' logs have its next one. */
    void setStandby(boolean newIsStandby) {
        if (isStandby != newIsStandby) {
            isStandby = newIsStandby;
            inputs.sendToAll(createAcknowledgement());
        }
    }

    /** Returns whether no producer offers the tree, and it either has no use or can no longer be continued. */
    boolean checkExpiry(long stableFrontier) {
        if (inputs.getSummary().offeredTreeIds().contains(tree.id())) {
            lastOfferNanos = context.getNowNanos();
            return false;
        }
        return lanes.getFrontier() <= stableFrontier
                || context.getNowNanos() - lastOfferNanos > context.getRetentionNanos();
    }

    LaneMessage.Acknowledgement createAcknowledgement() {
        return new LaneMessage.Acknowledgement(
                tree.id(),
                hasEnded() ? Long.MAX_VALUE : nextSequence,
                hasEnded() || isStandby ? LaneMessage.Flow.CLOSED : flow);
    }

    /** Ignores an event that another replica of {@code sender} has delivered. */
    void acceptEvent(PlanFragment sender, LaneMessage.Event event) {
        ArrayDeque<LaneMessage.Event> inbox = inboxesBySender.get(sender);
        if (inbox != null && event.sequence() == nextSequence + inbox.size()) {
            inbox.add(event);
            acknowledgeEvents();
            context.requestUpdate();
        } else if (inbox != null && event.sequence() > nextSequence + inbox.size()) {
            refuseTree("the events before " + event.sequence() + " are missing");
        }
    }

    /** Returns whether all senders have delivered the next event, and nothing postpones it. */
    boolean hasNextEvent() {
        return state == State.IDLE && !isStandby && findNextEvent() != null && log.isWritable();
    }

    /** Returns whether a step whose input was sent before {@code originNanos} waits only for processing time. */
    boolean hasQueuedStepBefore(long originNanos) {
        return findNextEvent() instanceof LaneEvent.Step step
                && step.originNanos() < originNanos
                && (state == State.RUNNING || hasNextEvent());
    }

    /** Applies the next event if it can, and returns whether it did. */
    boolean tryApplyEvent(long stableFrontier) {
        if (!hasEnded()) {
            lanes.tryCopyRoot();
        }
        if (state != State.AWAITING_ROOT && !hasNextEvent()) {
            return false;
        }
        LaneEvent event = Objects.requireNonNull(findNextEvent());
        if (event instanceof LaneEvent.Fork fork
                && fork.parent() == LaneEvent.STABLE_ROOT
                && lanes.findPendingRootTime() != Timestamps.END) {
            state = State.AWAITING_ROOT;
            if (stableFrontier > lanes.findPendingRootTime()) {
                hasMissedRoot = true;
                refuseTree("the stable lane has passed its root");
            }
            return false;
        }
        state = State.RUNNING;
        List<LaneEvent.Rows> rows = removeEvents();
        Futures.addCallbacks(
                lanes.applyEvent(event instanceof LaneEvent.Step step ? step.withRows(rows) : event),
                output -> {
                    if (!hasEnded()) {
                        state = State.IDLE;
                        log.appendEvent(output);
                    }
                },
                error -> {
                    if (!hasEnded()) {
                        LOG.warn("Discarding tentative output of {}: {}", getName(), error.getMessage());
                        refuseTree("a step has failed");
                    }
                });
        return true;
    }

    /** Ends the follower, and tells the producers not to wait for it. */
    void refuseTree(String reason) {
        LOG.debug("{} cannot follow {}: {}", getName(), tree, reason);
        close();
        inputs.sendToAll(createAcknowledgement());
    }

    void close() {
        state = State.ENDED;
        lanes.close();
        inboxesBySender.clear();
    }

    /** Returns null unless all senders have delivered it. */
    private @Nullable LaneEvent findNextEvent() {
        LaneEvent event = null;
        for (ArrayDeque<LaneMessage.Event> inbox : inboxesBySender.values()) {
            if (inbox.isEmpty()) {
                return null;
            }
            event = inbox.element().event();
        }
        return event;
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
        acknowledgeEvents();
        return allRows;
    }

    private void acknowledgeEvents() {
        int queuedCount = Integer.MAX_VALUE;
        for (ArrayDeque<LaneMessage.Event> inbox : inboxesBySender.values()) {
            queuedCount = Math.min(queuedCount, inbox.size());
        }
        int maxCount = EventLog.MAX_QUEUED_EVENT_COUNT / (flow == LaneMessage.Flow.OPEN ? 1 : 2);
        LaneMessage.Flow newFlow = queuedCount < maxCount ? LaneMessage.Flow.OPEN : LaneMessage.Flow.CONGESTED;
        if (newFlow != flow || unacknowledgedBytes >= context.logMemory().getWindowBytes() / 4) {
            flow = newFlow;
            unacknowledgedBytes = 0;
            inputs.sendToAll(createAcknowledgement());
        }
    }

    private String getName() {
        return context.query()
                .describeFragment(
                        MissingInput.Cause.ABSENT,
                        context.fragment().stage(),
                        context.fragment().partition())
                .fragment();
    }
}

package org.australis.dataflow.chain;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.LaneMemory;
import org.australis.dataflow.step.WakeupTimer;
import org.australis.engine.StateFootprint;
import org.jspecify.annotations.Nullable;

/** One replica's part in the lane protocol: it follows the trees that reach it, offers them to its consumers, and may be a head. */
public final class ChainMember {

    private final ChainContext context;
    private final FragmentProgram program;
    private final LocalReplica replica;
    private final Runnable closeListener;
    private final ChainInputs inputs;
    private final LaneSender headSender;
    private final LaneSender stageSender;
    private final HeadRole head;
    private final WakeupTimer offerTimer;
    private final DemandRule demandRule;
    private final EarlyRequestRule earlyRequestRule;
    private final LostTreeRule lostTreeRule;
    private final Stopwatch producerDivision;

    /** Null except in the last stage. */
    private final @Nullable HeldOutput result;

    private final SequencedMap<Long, TreeFollower> followers = new LinkedHashMap<>();
    private LaneMessage.Offer headOffer = LaneMessage.Offer.NONE;
    private LaneMessage.Offer stageOffer = LaneMessage.Offer.NONE;

    private LocalReplica.Condition condition =
            new LocalReplica.Condition(Timeliness.BLOCKED, true, false, false, false, false);
    private long nextTimeoutCheckNanos;
    private long nextOfferNanos = Long.MIN_VALUE;

    private boolean areOffersStale = true;
    private boolean isUpdateScheduled;
    private boolean isClosed;

    ChainMember(
            Function<Runnable, ChainContext> contextFactory,
            FragmentProgram program,
            LocalReplica replica,
            Runnable closeListener) {
        context = contextFactory.apply(this::requestUpdate);
        this.program = program;
        this.replica = replica;
        this.closeListener = closeListener;
        inputs = new ChainInputs(context, new InputListener());
        headSender = new LaneSender(context, this::invalidateOffers);
        stageSender = new LaneSender(context, this::invalidateOffers);
        head = new HeadRole(context, replica, headSender);
        result = context.isLastStage() ? new HeldOutput(context) : null;
        earlyRequestRule = new EarlyRequestRule(context);
        lostTreeRule = new LostTreeRule(context);
        producerDivision = new Stopwatch(context);
        offerTimer = new WakeupTimer(context.endpoint().environment(), this::requestUpdate);
        demandRule = new DemandRule(
                context,
                tree -> Objects.requireNonNull(followers.get(tree.id())).getLanes());
    }

    /** Connects to the replicas that the catalog lists. */
    public void updateReplicas() {
        inputs.updateReplicas();
        invalidateOffers();
    }

    /** Reacts to timeouts, and to changes of the replica. */
    public void poll() {
        inputs.getReceivers().forEach(LaneReceiver::checkReachability);
        if (!condition.equals(replica.getCondition())
                || head.isStartPending()
                || ((!isCurrent() || !followers.isEmpty()) && context.getNowNanos() >= nextTimeoutCheckNanos)) {
            invalidateOffers();
        }
    }

    /** Returns whether the stable output meets its deadline on some path through all stages up to this replica. */
    public boolean isCurrent() {
        return stageOffer.timeliness() == Timeliness.CURRENT;
    }

    /** Returns the label of the newest tentative output, or {@link Label#STABLE} if none is needed or beyond the stable output. */
    public Label findNewestLabel() {
        long stableFrontier = replica.getStableState().getOutputFrontier();
        return followers.values().stream()
                .map(TreeFollower::getLanes)
                .filter(lanes -> !isCurrent() && lanes.getFrontier() > stableFrontier)
                .max(Comparator.comparingLong(FollowedLanes::getFrontier))
                .map(FollowedLanes::getNewestLabel)
                .orElse(Label.STABLE);
    }

    /** Returns the first time from {@code cursor} on at which a tree still needs the stable state, or {@code Timestamps.END}. */
    public long findRootLimit(long cursor) {
        long limit = Timestamps.END;
        for (TreeFollower follower : followers.values()) {
            long rootTime =
                    follower.hasEnded() ? Timestamps.END : follower.getLanes().findPendingRootTime();
            limit = rootTime >= cursor ? Math.min(limit, rootTime) : limit;
        }
        return limit;
    }

    /** Returns the smallest announced committed frontier of the reachable heads that passes {@code filter}, or {@code Timestamps.END}. */
    public long findPeerFrontier(LongPredicate filter) {
        long minFrontier = Timestamps.END;
        for (LaneReceiver receiver : inputs.getReceivers()) {
            long frontier = receiver.getCommittedFrontier();
            minFrontier = frontier < minFrontier && filter.test(frontier) ? frontier : minFrontier;
        }
        return minFrontier;
    }

    /** Tells the other replicas of the stages without producers up to which time this one could advance its stable lane. */
    public void announceCommittedFrontier(long frontier) {
        headSender.sendCommittedFrontier(frontier);
    }

    /** Returns whether tentative output is late for lack of processing time at this replica. */
    public boolean hasOverdueStep() {
        long originNanos = context.getNowNanos()
                - context.query()
                        .getEntry()
                        .stages()
                        .get(context.fragment().stage())
                        .deadlineNanos();
        return followers.values().stream().anyMatch(follower -> follower.hasQueuedStepBefore(originNanos));
    }

    /** Returns the memory of the followed lanes beyond {@code stableFootprints}. */
    public LaneMemory.Usage measureMemory(List<StateFootprint> stableFootprints) {
        if (followers.isEmpty()) {
            return LaneMemory.Usage.NONE;
        }
        List<StateFootprint> footprints = new ArrayList<>(stableFootprints);
        long stableEnd = StateFootprint.countBytes(footprints);
        followers.values().forEach(follower -> follower.getLanes().collectLaneFootprints(footprints));
        long laneEnd = StateFootprint.countBytes(footprints);
        followers.values().forEach(follower -> follower.getLanes().collectSnapshotFootprints(footprints));
        long reservedBytes = followers.values().stream()
                .mapToLong(follower -> follower.getLanes().getReservedBytes())
                .sum();
        return new LaneMemory.Usage(
                laneEnd - stableEnd, 0, StateFootprint.countBytes(footprints) - laneEnd + reservedBytes);
    }

    /** Frees the memory of {@link #measureMemory}. */
    public void refuseTrees() {
        head.abandonMainTree();
        followers.values().forEach(follower -> follower.refuseTree("the node lacks memory"));
    }

    public void close() {
        isClosed = true;
        head.close();
        removeFollowers(_ -> true);
        inputs.getReceivers().forEach(LaneReceiver::close);
        headSender.close();
        stageSender.close();
        closeListener.run();
    }

    LaneSender getSender(boolean isHead) {
        return isHead ? headSender : stageSender;
    }

    private void invalidateOffers() {
        areOffersStale = true;
        requestUpdate();
    }

    private void requestUpdate() {
        if (!isUpdateScheduled) {
            isUpdateScheduled = true;
            // If each event waited behind all queued computations, a busy node would apply fewer than a head produces.
            context.endpoint().scheduler().executeComputation(-context.getRetentionNanos(), () -> {
                boolean hasMoreEvents = false;
                try {
                    hasMoreEvents = !isClosed && runUpdate();
                } catch (RuntimeException exception) {
                    replica.onFailure(exception);
                }
                isUpdateScheduled = false;
                if (hasMoreEvents) {
                    requestUpdate();
                }
            });
        }
    }

    /** Returns whether some follower has further events to apply. */
    private boolean runUpdate() {
        if (areOffersStale && context.getNowNanos() < nextOfferNanos) {
            // Each stage passes a change on to several replicas, so without an interval their number would multiply.
            offerTimer.requestWakeup(nextOfferNanos);
        } else if (areOffersStale) {
            nextOfferNanos =
                    context.getNowNanos() + context.endpoint().timeouts().heartbeatIntervalNanos() / 10;
            areOffersStale = false;
            updateOffers();
        }
        for (TreeFollower follower : followers.values()) {
            if (follower.tryApplyEvent(replica.getStableState().getOutputFrontier())) {
                // A task runs one step, and the trees take turns.
                followers.putLast(follower.getTree().id(), follower);
                break;
            }
        }
        headSender.sendTrees(headOffer);
        stageSender.sendTrees(stageOffer);
        head.resumeSteps();
        if (result != null) {
            result.publishDueOutput(replica, stageOffer);
        }
        return followers.values().stream().anyMatch(TreeFollower::hasNextEvent);
    }

    private void updateOffers() {
        long stableFrontier = replica.getStableState().getOutputFrontier();
        List<Route> routes = inputs.getSummary().routes();
        condition = replica.getCondition();
        nextTimeoutCheckNanos = context.getNowNanos() + context.getSlackNanos() / (result == null ? 1 : 4);
        List<LaneTree> lateTrees = listTrees(follower -> follower.getLanes().isSlowerThanCorrection(stableFrontier));
        headOffer = head.updateTrees(routes, lateTrees, condition);
        // The stable lane must not pass the root of an own tree before that tree's offer has arrived here.
        addFollowers(headOffer.trees());
        removeFollowers(follower ->
                follower.checkExpiry(stableFrontier) && !headOffer.trees().contains(follower.getTree()));
        LaneMessage.Demand consumerDemand = stageSender.getDemand();
        selectStandbys(routes, consumerDemand.needsAllTrees());
        List<LaneTree> viableTrees = listTrees(TreeFollower::isViable);

        stageOffer = new LaneMessage.Offer(
                findTimeliness(routes, stableFrontier),
                condition.hasSteadyLag()
                        || inputs.getReceivers().stream()
                                .anyMatch(receiver -> receiver.getOffer().hasSteadyLag()),
                routes,
                listTrees(follower -> !follower.hasEnded()),
                viableTrees.stream().map(LaneTree::id).toList());
        LaneMessage.Demand newDemand = result == null
                ? earlyRequestRule.computeDemand(consumerDemand, inputs.getSummary())
                : demandRule.computeDemand(stageOffer, viableTrees, lateTrees, stableFrontier);
        boolean hasHistory = isCurrent()
                || listTrees(follower ->
                                follower.isViable() && !follower.getLanes().isCatchingUp())
                        .stream()
                        .anyMatch(LaneTree::hasStableRoot);
        newDemand = newDemand.addDemand(
                lostTreeRule.computeDemand(hasHistory, inputs, listTrees(TreeFollower::hasMissedRoot)));
        // After a fault, the routes of the producers return one by one.
        if (producerDivision.checkDuration(inputs.getSummary().hasDividedProducers(), context.getSlackNanos())) {
            newDemand = newDemand.addDemand(LaneMessage.Demand.ALL_TREES);
        }

        if (!followers.values().stream()
                .filter(TreeFollower::isViable)
                .allMatch(follower -> follower.getLanes().tryReserveSnapshot())) {
            newDemand = newDemand.addDemand(LaneMessage.Demand.NO_SNAPSHOTS);
        }
        for (LaneReceiver receiver : inputs.getReceivers()) {
            receiver.setDemand(newDemand);
        }
    }

    private Timeliness findTimeliness(List<Route> routes, long stableFrontier) {
        if (condition.hasAllInput()) {
            return Timeliness.CURRENT;
        }
        Timeliness timeliness = routes.isEmpty() && condition.isStalled()
                ? Timeliness.BLOCKED
                : Collections.max(List.of(inputs.getSummary().timeliness(), condition.timeliness()));
        return timeliness == Timeliness.CURRENT && result != null && result.isOverdue(stableFrontier)
                ? Timeliness.DELAYED
                : timeliness;
    }

    /** While the head of this replica's chain has a viable tree with a stable root, those of the other heads would repeat its work. */
    private void selectStandbys(List<Route> routes, boolean needsAllTrees) {
        boolean hasOwnTree = !needsAllTrees
                && followers.values().stream()
                        .anyMatch(follower -> follower.getTree().hasStableRoot()
                                && context.isOwnChain(follower.getTree().route())
                                && follower.getTree().hasActiveHead(routes)
                                && follower.isViable());
        for (TreeFollower follower : followers.values()) {
            // One fault starts the trees of all heads, and either can arrive first.
            boolean awaitsOwnTree = !needsAllTrees && follower.isNew() && inputs.mayReceiveOwnTree();
            follower.setStandby((hasOwnTree || awaitsOwnTree)
                    && follower.getTree().hasStableRoot()
                    && !context.isOwnChain(follower.getTree().route()));
        }
    }

    private List<LaneTree> listTrees(Predicate<TreeFollower> filter) {
        return followers.values().stream()
                .filter(filter)
                .map(TreeFollower::getTree)
                .sorted(Comparator.comparingLong(LaneTree::id))
                .toList();
    }

    private void addFollowers(List<LaneTree> trees) {
        for (LaneTree tree : trees) {
            followers.computeIfAbsent(
                    tree.id(),
                    id -> new TreeFollower(
                            context,
                            tree,
                            inputs,
                            new FollowedLanes(context, tree, program, replica, result, stageSender::getDemand),
                            stageSender.openLog(id)));
        }
    }

    private void removeFollowers(Predicate<TreeFollower> condition) {
        for (LaneTree tree : listTrees(condition)) {
            Objects.requireNonNull(followers.remove(tree.id())).close();
            stageSender.closeLog(tree.id());
        }
    }

    private final class InputListener implements LaneReceiver.Listener {
        @Override
        public void onOpen(LaneReceiver receiver) {
            followers.values().forEach(follower -> receiver.sendMessage(follower.createAcknowledgement()));
        }

        @Override
        public void onOffer(List<LaneTree> trees) {
            addFollowers(trees);
            inputs.invalidateSummary();
            // The first events of a tree arrive before the next update of the offers.
            selectStandbys(inputs.getSummary().routes(), stageSender.getDemand().needsAllTrees());
            invalidateOffers();
        }

        @Override
        public void onEvent(PlanFragment producer, LaneMessage.Event event) {
            TreeFollower follower = followers.get(event.treeId());
            if (follower != null) {
                follower.acceptEvent(producer, event);
            }
        }

        @Override
        public void onCommittedFrontier() {
            replica.resumeStableLane();
        }
    }
}

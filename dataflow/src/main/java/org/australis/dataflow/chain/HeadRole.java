package org.australis.dataflow.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.australis.core.io.Timeouts;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and ends the trees of which a replica is the head. */
final class HeadRole {
    private static final Logger LOG = LoggerFactory.getLogger(HeadRole.class);

    private static final class OwnTree {
        final LaneTree tree;
        final LocalReplica.TreeDriver driver;
        final TreeSuspension suspension;
        final long creationNanos;
        long lastUseNanos;

        /** Whether the head has decided to replace it. It continues until the last stage prefers its successor. */
        boolean needsSuccessor;

        OwnTree(LaneTree tree, LocalReplica.TreeDriver driver, Timeouts timeouts, long creationNanos) {
            suspension = new TreeSuspension(tree, timeouts, creationNanos);
            this.tree = tree;
            this.driver = driver;
            this.creationNanos = creationNanos;
            lastUseNanos = creationNanos;
        }
    }

    private final ChainContext context;
    private final LocalReplica replica;
    private final LaneSender sender;
    private final Route ownRoute;

    /** Bounds a round trip through the chain: a tree outlasts its last use by this, and a request starts one tree within it. */
    private final long demandTimeoutNanos;

    private final List<OwnTree> trees = new ArrayList<>();

    /** The tree that was started when the stable lane became late. It runs without demand while that lasts. */
    private @Nullable OwnTree mainTree;

    /** Whether the main tree has ended because the last stage could not follow it, for lack of memory, or because it has expired. */
    private boolean isMainTreeAbandoned;

    private boolean isStartPending;

    HeadRole(ChainContext context, LocalReplica replica, LaneSender sender) {
        this.context = context;
        this.replica = replica;
        this.sender = sender;
        ownRoute = new Route(context.fragment(), context.endpoint().name(), List.of())
                .omitFragments(context.graph().listProducers(context.fragment().stage()));
        demandTimeoutNanos = context.endpoint().timeouts().sessionTimeoutNanos();
    }

    /**
     * Applies the demand, and returns this head's offer.
     *
     * @param routes those that reach the replica
     * @param lateTrees those whose output is late already at this replica
     */
    LaneMessage.Offer updateTrees(List<Route> routes, List<LaneTree> lateTrees, LocalReplica.Condition condition) {
        isStartPending = false;
        long now = context.getNowNanos();
        closeTrees(own -> own.driver.hasEnded());
        LaneMessage.Demand demand = sender.getDemand();
        updateMainTree(condition, demand);
        boolean isHead = condition.hasScanInput()
                && routes.stream().noneMatch(route -> route.headFragment().compareTo(context.fragment()) < 0);

        for (Route request : demand.requests()) {
            // A head that is too slow for its stable lane would be so for a tree.
            if (isHead
                    && condition.timeliness() != Timeliness.DELAYED
                    && request.hasSameHead(ownRoute)
                    && !hasLateTree(request, demand, lateTrees)) {
                findOrStartTree(request, false);
            }
        }
        startEmptySuccessors(demand);
        for (OwnTree own : trees) {
            boolean isMain = own.equals(mainTree);
            boolean isUsed = demand.usedTreeIds().contains(own.tree.id()) && (isMain || demand.isResultLate());
            boolean isRequested = !own.tree.hasStableRoot() && demand.requests().contains(own.tree.route());
            boolean isLate = lateTrees.contains(own.tree);
            own.lastUseNanos = isUsed || (isRequested && isLate) ? now : own.lastUseNanos;
            boolean isSuspended = own.suspension.checkSuspension(demand, condition, own.driver.isCatchingUp(), now);
            own.driver.setDemand(
                    !isSuspended && (isUsed || isRequested || (isMain && !(isLate && trees.size() > 1))),
                    // The demand is that of every stage only once the last one uses the tree.
                    isUsed && !demand.refusesSnapshots(),
                    demand.resultFrontier());
        }
        closeTrees(own -> own.suspension.checkExpiry(demand, lateTrees.contains(own.tree), now)
                || (!own.equals(mainTree) && now - own.lastUseNanos > demandTimeoutNanos));
        if (mainTree != null && !trees.contains(mainTree)) {
            abandonMainTree();
        }
        return new LaneMessage.Offer(
                Timeliness.BLOCKED,
                false,
                isHead ? List.of(ownRoute) : List.of(),
                trees.stream().map(own -> own.tree).toList(),
                trees.stream().map(own -> own.tree.id()).toList());
    }

    /** Returns whether the last {@link #updateTrees} could not start a tree, and should be repeated soon. */
    boolean isStartPending() {
        return isStartPending;
    }

    void resumeSteps() {
        trees.forEach(own -> own.driver.resumeSteps());
    }

    /** Keeps the main tree from starting again, since it would take the same memory, or be as late. */
    void abandonMainTree() {
        isMainTreeAbandoned |= mainTree != null;
        mainTree = null;
    }

    void close() {
        closeTrees(_ -> true);
    }

    /** Returns whether a tree that can serve {@code route} has late output. That of a further tree would be as late. */
    private boolean hasLateTree(Route route, LaneMessage.Demand demand, List<LaneTree> lateTrees) {
        return trees.stream()
                .filter(own -> !own.driver.isCatchingUp())
                .map(own -> own.tree)
                .anyMatch(tree -> (!tree.hasStableRoot() && tree.route().equals(route) && lateTrees.contains(tree))
                        || (tree.route().coversRoute(route)
                                && demand.usedTreeIds().contains(tree.id())
                                && !demand.timelyTreeIds().contains(tree.id())));
    }

    private void updateMainTree(LocalReplica.Condition condition, LaneMessage.Demand demand) {
        if (!context.fragment().equals(PlanFragment.FIRST)
                || condition.timeliness() == Timeliness.CURRENT
                || condition.hasAllInput()) {
            mainTree = null;
            isMainTreeAbandoned = false;
        } else if (mainTree == null || !trees.contains(mainTree)) {
            isMainTreeAbandoned &=
                    !(demand.needsHistory() && replica.awaitsSource()) && findPredecessor(demand) == null;
            mainTree = condition.timeliness() == Timeliness.BLOCKED && !isMainTreeAbandoned
                    ? findOrStartTree(ownRoute, true)
                    : null;
        } else if (mustReplace(mainTree, demand)) {
            mainTree.needsSuccessor = true;
            mainTree = findOrStartTree(ownRoute, true);
        } else if (context.getNowNanos() - mainTree.lastUseNanos
                > (condition.lacksInput() || demand.usedTreeIds().isEmpty()
                        ? context.getRetentionNanos()
                        : demandTimeoutNanos)) {
            mainTree = null;
            isMainTreeAbandoned = true;
        }
    }

    private boolean mustReplace(OwnTree own, LaneMessage.Demand demand) {
        return (demand.usedTreeIds().contains(own.tree.id()) && own.driver.isOutdated())
                || (demand.lostTreeIds().contains(own.tree.id())
                        && !own.driver.isCatchingUp()
                        && (replica.awaitsSource() || replica.hasUnreachableStream()));
    }

    /** Returns the last tree with a stable root that serves the live input until it has a successor, or null. */
    private @Nullable OwnTree findPredecessor(LaneMessage.Demand demand) {
        return trees.reversed().stream()
                .filter(own -> own.tree.hasStableRoot()
                        && own.needsSuccessor
                        && demand.usedTreeIds().contains(own.tree.id()))
                .findFirst()
                .orElse(null);
    }

    /**
     * The stages have no common stable state while a fragment is absent, and no usable one while its input is unavailable. A tree then gets
     * the history from the ingest logs.
     */
    private void startEmptySuccessors(LaneMessage.Demand demand) {
        for (OwnTree own : List.copyOf(trees)) {
            if (!own.tree.hasStableRoot()
                    && !own.needsSuccessor
                    && demand.timelyTreeIds().contains(own.tree.id())
                    && own.driver.isOutdated()
                    && (own.tree.route().isComplete()
                            ? replica.classifyRootInput() == LocalReplica.RootInput.UNAVAILABLE
                            : context.getNowNanos() - own.creationNanos > demandTimeoutNanos)) {
                own.needsSuccessor = tryStartTree(own.tree.route(), false, own.tree.generation() + 1) != null;
            }
        }
    }

    private @Nullable OwnTree findOrStartTree(Route route, boolean hasStableRoot) {
        long now = context.getNowNanos();
        for (OwnTree own : trees) {
            if (own.tree.route().equals(route)
                    && own.tree.hasStableRoot() == hasStableRoot
                    && !own.needsSuccessor
                    && !own.driver.isCatchingUp()
                    && (now - own.creationNanos <= (hasStableRoot ? context.getSlackNanos() : demandTimeoutNanos)
                            || (hasStableRoot
                                    && sender.getDemand().timelyTreeIds().contains(own.tree.id())))) {
                return own;
            }
        }
        if (!hasStableRoot) {
            return tryStartTree(route, false, 0);
        }
        return switch (replica.classifyRootInput()) {
            case READY -> tryStartTree(route, true, findGeneration(sender.getDemand()));
            case HISTORY -> tryStartTree(route, true, Math.max(1, findGeneration(sender.getDemand())));
            case UNAVAILABLE -> null;
        };
    }

    /** A tree cannot start at once from stable lanes that follow a lagging source, so it leaves the live input to a requested one. */
    private int findGeneration(LaneMessage.Demand demand) {
        OwnTree predecessor = findPredecessor(demand);
        if (predecessor != null) {
            return predecessor.tree.generation() + 1;
        }
        return context.hasLongLookback()
                        && replica.followsLaggingSource()
                        && !demand.usedTreeIds().isEmpty()
                ? 1
                : 0;
    }

    private @Nullable OwnTree tryStartTree(Route route, boolean hasStableRoot, int generation) {
        long id = context.endpoint().environment().random().nextLong();
        LocalReplica.TreeDriver driver = replica.tryStartTree(
                hasStableRoot,
                generation > 0,
                scan -> context.graph().reachesResult(scan, route.omittedFragments()),
                sender.openLog(id));
        if (driver == null) {
            sender.closeLog(id);
            isStartPending = true;
            return null;
        }
        trees.add(new OwnTree(
                new LaneTree(id, route, hasStableRoot, driver.getRootTime(), generation),
                driver,
                context.endpoint().timeouts(),
                context.getNowNanos()));
        LOG.debug("{} starts {}", context.query().getEntry().name(), trees.getLast().tree);
        return trees.getLast();
    }

    private void closeTrees(Predicate<OwnTree> filter) {
        for (OwnTree own : trees.stream().filter(filter).toList()) {
            trees.remove(own);
            own.driver.close();
            sender.closeLog(own.tree.id());
        }
    }
}

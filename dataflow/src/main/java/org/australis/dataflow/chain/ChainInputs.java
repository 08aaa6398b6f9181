package org.australis.dataflow.chain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A replica's sessions to all replicas of its producers and adjacent heads. It combines their offers. */
final class ChainInputs {
    /**
     * The combined offers.
     *
     * @param timeliness the worst among the best replicas of each producer
     * @param routes the one with the fewest omissions from each head that reaches this replica
     * @param viableTreeIds the trees whose events arrive from all of their senders
     * @param hasDividedProducers whether several producers have routes, but no chain has its own route at all of them
     */
    record Summary(
            Timeliness timeliness,
            List<Route> routes,
            Set<Long> offeredTreeIds,
            Set<Long> viableTreeIds,
            boolean hasDividedProducers) {}

    private final ChainContext context;
    private final LaneReceiver.Listener listener;
    private final List<PlanFragment> producers;
    private final List<PlanFragment> adjacentHeads;
    private final Map<PlanFragment, List<LaneReceiver>> receiversByFragment = new TreeMap<>();
    private List<LaneReceiver> receivers = List.of();
    private @Nullable Summary summary;

    ChainInputs(ChainContext context, LaneReceiver.Listener listener) {
        this.context = context;
        this.listener = listener;
        producers = context.graph().listProducers(context.fragment().stage());
        adjacentHeads = context.graph().listAdjacentHeads(context.fragment().stage());
    }

    List<LaneReceiver> getReceivers() {
        return receivers;
    }

    /** Connects to the replicas that the catalog lists. */
    void updateReplicas() {
        producers.forEach(producer -> updateReplicas(producer, false));
        adjacentHeads.forEach(head -> updateReplicas(head, true));
        receivers = receiversByFragment.values().stream().flatMap(List::stream).toList();
        invalidateSummary();
    }

    private void updateReplicas(PlanFragment fragment, boolean isHead) {
        List<String> addedNodes = new ArrayList<>(context.query().getReplicas(fragment.stage(), fragment.partition()));
        List<LaneReceiver> current = receiversByFragment.computeIfAbsent(fragment, _ -> new ArrayList<>());
        for (LaneReceiver receiver : List.copyOf(current)) {
            if (!addedNodes.remove(receiver.getNode())) {
                receiver.close();
                current.remove(receiver);
            }
        }
        addedNodes.forEach(node -> current.add(new LaneReceiver(context, fragment, isHead, node, listener)));
    }

    void sendToAll(LaneMessage message) {
        receivers.forEach(receiver -> receiver.sendMessage(message));
    }

    void invalidateSummary() {
        summary = null;
    }

    Summary getSummary() {
        if (summary == null) {
            List<LaneTree> trees = receivers.stream()
                    .flatMap(receiver -> receiver.getOffer().trees().stream())
                    .toList();
            summary = new Summary(
                    producers.stream()
                            .map(this::findTimeliness)
                            .max(Comparator.naturalOrder())
                            .orElse(Timeliness.CURRENT),
                    Stream.concat(
                                    adjacentHeads.stream().flatMap(this::streamRoutes),
                                    producers.stream()
                                            .flatMap(this::streamRoutes)
                                            .map(Route::clearOmissions)
                                            .distinct()
                                            .map(this::joinRoutes))
                            .toList(),
                    trees.stream().map(LaneTree::id).collect(Collectors.toSet()),
                    trees.stream().filter(this::isViable).map(LaneTree::id).collect(Collectors.toSet()),
                    hasDividedProducers());
        }
        return summary;
    }

    /** Returns the viable trees of the senders that no sender can continue for this replica, in ascending order. */
    List<Long> listExpiredTreeIds() {
        return receivers.stream()
                .flatMap(receiver -> receiver.getOffer().viableTreeIds().stream())
                .filter(id -> !getSummary().offeredTreeIds().contains(id))
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the fragments from each of which this replica needs every event of {@code tree}. */
    List<PlanFragment> listSenders(LaneTree tree) {
        Route route = tree.route();
        return adjacentHeads.contains(route.headFragment())
                ? List.of(route.headFragment())
                : producers.stream()
                        .filter(producer -> !route.omittedFragments().contains(producer))
                        .toList();
    }

    /** Returns whether a sender in this replica's chain has the route of that chain's head, but not yet its tree. */
    boolean mayReceiveOwnTree() {
        return receivers.stream()
                .anyMatch(receiver -> streamOwnRoutes(receiver).anyMatch(context::isOwnChain)
                        && receiver.getOffer().trees().stream()
                                .noneMatch(tree -> tree.hasStableRoot() && context.isOwnChain(tree.route())));
    }

    private boolean hasDividedProducers() {
        List<PlanFragment> usableProducers = producers.stream()
                .filter(producer -> streamRoutes(producer).findAny().isPresent())
                .toList();
        return usableProducers.size() > 1
                && producers.stream()
                        .flatMap(this::streamOffers)
                        .anyMatch(offer -> offer.routes().isEmpty())
                && streamOwnRoutes(usableProducers.getFirst())
                        .noneMatch(route -> usableProducers.stream()
                                .allMatch(producer -> streamOwnRoutes(producer).anyMatch(route::hasSameHead)));
    }

    private Stream<Route> streamOwnRoutes(PlanFragment producer) {
        return receiversByFragment.getOrDefault(producer, List.of()).stream().flatMap(this::streamOwnRoutes);
    }

    /** Returns the routes that the sender of {@code receiver} offers from the first head of the sender's own chain. */
    private Stream<Route> streamOwnRoutes(LaneReceiver receiver) {
        int chain = context.findChain(receiver.getProducer(), receiver.getNode());
        return receiver.getOffer().routes().stream()
                .filter(route -> route.headFragment().equals(PlanFragment.FIRST) && context.findChain(route) == chain);
    }

    private Timeliness findTimeliness(PlanFragment producer) {
        return streamOffers(producer)
                .map(LaneMessage.Offer::timeliness)
                .min(Comparator.naturalOrder())
                .orElse(Timeliness.BLOCKED);
    }

    private boolean isViable(LaneTree tree) {
        return listSenders(tree).stream()
                .allMatch(sender -> streamOffers(sender)
                        .anyMatch(offer -> offer.viableTreeIds().contains(tree.id())
                                && offer.trees().contains(tree)));
    }

    /** A producer that has no route from the head is omitted. */
    private Route joinRoutes(Route head) {
        Route joined = head;
        for (PlanFragment producer : producers) {
            joined = joined.omitFragments(streamRoutes(producer)
                    .filter(head::hasSameHead)
                    .map(Route::omittedFragments)
                    .min(Comparator.comparingInt(List::size))
                    .orElse(List.of(producer)));
        }
        return joined;
    }

    private Stream<Route> streamRoutes(PlanFragment fragment) {
        return streamOffers(fragment).flatMap(offer -> offer.routes().stream());
    }

    private Stream<LaneMessage.Offer> streamOffers(PlanFragment fragment) {
        return receiversByFragment.getOrDefault(fragment, List.of()).stream().map(LaneReceiver::getOffer);
    }
}

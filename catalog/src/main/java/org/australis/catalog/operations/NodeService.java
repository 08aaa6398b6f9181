package org.australis.catalog.operations;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.CatalogState;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.placement.NodeProbe;
import org.australis.catalog.placement.PlacedFragment;
import org.australis.catalog.placement.RegroupPlanner;
import org.australis.catalog.raft.CatalogVoter;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.NodeMethods;
import org.australis.protocol.admin.NodeMethods.NodeDescription;
import org.australis.protocol.admin.NodeMethods.NodeState;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.Caller;
import org.australis.transport.rpc.Rpc;
import org.jspecify.annotations.Nullable;

/** Serves {@link NodeMethods}. The region monitors and the ingest primaries move the replicas of a draining node. */
public final class NodeService {
    private static final RpcMethod<AdminMethods.Ping, ReplicaReport> GET_REPLICA_REPORT =
            new RpcMethod<>("get_replica_report", AdminMethods.Ping.class, ReplicaReport.class);

    /** A replica that is less than this behind the others is current. It covers the delay between distant regions. */
    private static final long REPORT_INTERVAL_NANOS = 500 * Timestamps.MILLISECOND;

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final @Nullable CatalogVoter voter;
    private final Supplier<CompletableFuture<ReplicaReport>> reportSupplier;

    /** {@code voter} is null unless this node is a catalog voter. */
    public NodeService(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            @Nullable CatalogVoter voter,
            Supplier<CompletableFuture<ReplicaReport>> reportSupplier) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.voter = voter;
        this.reportSupplier = reportSupplier;
    }

    public void start() {
        // A revocation does not wait for the disk, whose fsyncs may hang.
        catalog.addReceiptListener(this::applyCatalog);
        applyCatalog(catalog.getReceivedState());
        Rpc rpc = endpoint.rpc();
        rpc.register(GET_REPLICA_REPORT, _ -> reportSupplier.get());
        rpc.register(NodeMethods.CHECK_STOP, request -> checkStop(new TreeSet<>(request.nodes())));
        rpc.registerWithCaller(NodeMethods.SET_STATE, this::handleStateRequest);
        rpc.register(NodeMethods.LIST_NODES, _ -> synchronizeCatalog().thenApply(this::listNodes));
        rpc.registerWithCaller(NodeMethods.REGROUP_QUERIES, (caller, _) -> regroupQueries(caller));
        rpc.register(NodeMethods.FORCE_VOTE, this::forceVote);
    }

    /** If another change comes first, this call starts no move, and the next one does. */
    private CompletableFuture<NodeMethods.RegroupResponse> regroupQueries(Caller caller) {
        ClusterConfig config = endpoint.config();
        return new NodeProbe(endpoint)
                .findFailedNodes(
                        config.nodes().stream().map(ClusterConfig.Node::name).toList())
                .thenCompose(failedNodes -> synchronizeCatalog().thenCompose(snapshot -> {
                    endpoint.authenticator()
                            .requireValidToken(caller.principal().tokenHash());
                    return endpoint.scheduler().offload(() -> new RegroupPlanner(config, snapshot, failedNodes));
                }))
                .thenCompose(planner -> {
                    Transaction transaction = planner.createTransaction();
                    return (transaction == null
                                    ? CompletableFuture.completedFuture(true)
                                    : caller.check()
                                            .requireWaiting()
                                            .thenCompose(_ -> catalog.commitTransaction(transaction)))
                            .thenApply(_ -> new NodeMethods.RegroupResponse(planner.listPendingQueries()));
                });
    }

    private CompletableFuture<NodeMethods.VoterResponse> forceVote(NodeMethods.VoterRequest request) {
        if (!endpoint.config().catalogVoters().contains(request.node())) {
            throw AustralisException.invalid("node '" + request.node() + "' is not one of the catalog voters "
                    + endpoint.config().catalogVoters());
        }
        if (voter == null || !request.node().equals(endpoint.name())) {
            return endpoint.rpc().call(request.node(), NodeMethods.FORCE_VOTE, request, NodeProbe.TIMEOUT_NANOS);
        }
        voter.forceVote();
        return CompletableFuture.completedFuture(new NodeMethods.VoterResponse(voter.describeWait()));
    }

    private void applyCatalog(CatalogSnapshot snapshot) {
        endpoint.authenticator()
                .setRemovedNodes(snapshot.list(NodeEntry.KIND).stream()
                        .filter(entry -> entry.state() == NodeState.REMOVED
                                && !entry.name().equals(endpoint.name()))
                        .map(NodeEntry::name)
                        .collect(Collectors.toSet()));
        if (NodeEntry.findState(snapshot, endpoint.name()) == NodeState.REMOVED) {
            endpoint.authenticator().recordOwnRemoval();
        }
    }

    private CompletableFuture<NodeMethods.StopCheck> checkStop(Set<String> nodes) {
        nodes.forEach(endpoint.config()::getNode);
        return synchronizeCatalog().thenCompose(snapshot -> {
            Set<String> affectedNodes = StopChecker.listAffectedNodes(endpoint.config(), snapshot, nodes);
            return fetchReports(affectedNodes).thenCompose(earlierReports -> {
                CompletableFuture<Set<String>> delay = new CompletableFuture<>();
                endpoint.scheduler().schedule(REPORT_INTERVAL_NANOS, () -> delay.complete(affectedNodes));
                return delay.thenCompose(this::fetchReports)
                        .thenApply(laterReports ->
                                new NodeMethods.StopCheck(new StopChecker(nodes, earlierReports, laterReports)
                                        .listReasons(endpoint.config(), catalog.getReceivedState())));
            });
        });
    }

    /** Any failure is UNAVAILABLE, so that a client leaves a node that is cut off or whose credentials are revoked. */
    private CompletableFuture<CatalogState> synchronizeCatalog() {
        return catalog.readCommittedState(ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS)
                .exceptionally(error -> {
                    throw new AustralisException(
                            AustralisException.Code.UNAVAILABLE,
                            "cannot read the current catalog: "
                                    + Futures.unwrapError(error).getMessage(),
                            error);
                });
    }

    /** Omits the nodes that do not answer. */
    private CompletableFuture<Map<String, ReplicaReport>> fetchReports(Set<String> nodes) {
        Map<String, ReplicaReport> reports = new TreeMap<>();
        return Futures.collectAll(nodes.stream()
                        .map(node -> endpoint.rpc()
                                .call(node, GET_REPLICA_REPORT, new AdminMethods.Ping(), NodeProbe.TIMEOUT_NANOS)
                                .handle((report, error) -> error == null && reports.put(node, report) == null))
                        .toList())
                .thenApply(_ -> reports);
    }

    private CompletableFuture<NodeDescription> handleStateRequest(Caller caller, NodeMethods.StateRequest request) {
        String node = request.node();
        return request.force()
                ? fetchReports(Set.of(node))
                        .thenCompose(reports -> setState(caller, node, request.state(), reports.isEmpty()))
                : setState(caller, node, request.state(), false);
    }

    private CompletableFuture<NodeDescription> setState(
            Caller caller, String node, NodeState state, boolean abandonsFragments) {
        return synchronizeCatalog()
                .thenCompose(snapshot -> {
                    endpoint.authenticator()
                            .requireValidToken(caller.principal().tokenHash());
                    requireKnownNode(snapshot, node);
                    String refusal = findRefusal(snapshot, describeNode(snapshot, node), state, abandonsFragments);
                    if (refusal != null) {
                        throw new AustralisException(AustralisException.Code.CONFLICT, "node " + node + " " + refusal);
                    }
                    Transaction transaction = Transaction.create();
                    listNodeNames(snapshot)
                            .forEach(other -> transaction.requireUnchanged(snapshot, NodeEntry.KIND, other));
                    if (state == NodeState.ACTIVE) {
                        transaction.delete(NodeEntry.KIND, node);
                    } else {
                        transaction.put(NodeEntry.KIND, node, new NodeEntry(node, state));
                    }
                    return caller.check().requireWaiting().thenCompose(_ -> catalog.commitTransaction(transaction));
                })
                .thenCompose(applied -> applied
                        ? CompletableFuture.completedFuture(describeNode(catalog.getReceivedState(), node))
                        : setState(caller, node, state, abandonsFragments));
    }

    private @Nullable String findRefusal(
            CatalogSnapshot snapshot, NodeDescription node, NodeState state, boolean abandonsFragments) {
        if (node.state() == state) {
            return null;
        }
        if (node.state() == NodeState.REMOVED) {
            return "has been removed; add the machine under a new name";
        }
        if (state == NodeState.REMOVED && node.voter()) {
            return "is a catalog voter, and the set of voters is fixed; to replace its machine, change its host in the"
                    + " inventory and start it there with an empty disk";
        }
        boolean canAbandonReplicas = abandonsFragments
                && node.state() == NodeState.DRAINING
                && snapshot.list(PartitionEntry.KIND).stream()
                        .noneMatch(partition -> partition.listHolders().contains(node.name()));
        if (state == NodeState.REMOVED && !node.replicas().isEmpty() && !canAbandonReplicas) {
            return "still holds " + node.replicas().size() + " replicas, such as "
                    + node.replicas().getFirst() + "; drain it first";
        }
        return node.state() == NodeState.ACTIVE && endpoint.config().hasNode(node.name())
                ? findCapacityRefusal(snapshot, node)
                : null;
    }

    private @Nullable String findCapacityRefusal(CatalogSnapshot snapshot, NodeDescription node) {
        ClusterConfig active = NodeEntry.retainActiveNodes(snapshot, endpoint.config());
        int requiredCount = PlacedFragment.listFragments(snapshot).stream()
                .mapToInt(fragment -> fragment.listReplicas().size())
                .reduce(2, Math::max);
        if (active.nodes().size() <= requiredCount) {
            return "cannot leave, because the replicas need " + requiredCount + " active nodes";
        }
        boolean isRegionRequired = active.listRegions().size() <= 2
                || snapshot.list(PartitionEntry.KIND).stream()
                        .anyMatch(partition -> partition.id().region().equals(node.region()));
        return isRegionRequired && active.listNodeNames(node.region()).size() == 1
                ? "is the last active node of region " + node.region() + ", which ingest needs; add a node there first"
                : null;
    }

    private void requireKnownNode(CatalogSnapshot snapshot, String node) {
        if (!listNodeNames(snapshot).contains(node) && NodeEntry.isActive(snapshot, node)) {
            throw new AustralisException(AustralisException.Code.NOT_FOUND, "the cluster has no node '" + node + "'");
        }
    }

    /** Returns the configured nodes, and then those that only the catalog uses, as after a restore. */
    private List<String> listNodeNames(CatalogSnapshot snapshot) {
        Set<String> names = new LinkedHashSet<>();
        endpoint.config().nodes().forEach(node -> names.add(node.name()));
        snapshot.list(PartitionEntry.KIND).forEach(partition -> names.addAll(partition.listHolders()));
        PlacedFragment.listFragments(snapshot).forEach(fragment -> names.addAll(fragment.listReplicas()));
        snapshot.list(NodeEntry.KIND).stream()
                .filter(entry -> entry.state() == NodeState.DRAINING)
                .forEach(entry -> names.add(entry.name()));
        return List.copyOf(names);
    }

    private NodeMethods.NodeList listNodes(CatalogSnapshot snapshot) {
        return new NodeMethods.NodeList(listNodeNames(snapshot).stream()
                .map(node -> describeNode(snapshot, node))
                .toList());
    }

    private NodeDescription describeNode(CatalogSnapshot snapshot, String node) {
        Stream<String> partitions = snapshot.list(PartitionEntry.KIND).stream()
                .filter(partition -> partition.listHolders().contains(node))
                .map(partition -> "ingest partition " + partition.id());
        Stream<String> fragments = PlacedFragment.listFragments(snapshot).stream()
                .filter(fragment -> fragment.listReplicas().contains(node))
                .map(PlacedFragment::formatName);
        return new NodeDescription(
                node,
                endpoint.config().findRegion(node),
                NodeEntry.findState(snapshot, node),
                endpoint.config().catalogVoters().contains(node),
                Stream.concat(partitions, fragments).toList());
    }
}

package org.australis.dataflow;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.protocol.RpcMethod;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges {@link RedoRole.Report}s between the replicas that are far behind and their peers, in one call per node. */
final class RedoExchange {
    static final long PERIOD_NANOS = 250 * Timestamps.MILLISECOND;

    private static final Logger LOG = LoggerFactory.getLogger(RedoExchange.class);
    private static final long CALL_TIMEOUT_NANOS = 2 * Timestamps.SECOND;
    private static final RpcMethod<Reports, Reports> EXCHANGE_REDO_REPORTS =
            new RpcMethod<>("exchange_redo_reports", Reports.class, Reports.class);

    /** The request and the response of {@link #EXCHANGE_REDO_REPORTS}. */
    record Reports(String node, List<RedoRole.Report> reports) {}

    private final Endpoint endpoint;
    private final Map<FragmentId, StageReplica> replicas;
    private final Set<String> calledNodes = new HashSet<>();

    /** {@code replicas} is the host's live map. */
    RedoExchange(Endpoint endpoint, Map<FragmentId, StageReplica> replicas) {
        this.endpoint = endpoint;
        this.replicas = replicas;
        endpoint.rpc()
                .register(EXCHANGE_REDO_REPORTS, request -> CompletableFuture.completedFuture(acceptReports(request)));
    }

    void sendReports() {
        Map<String, List<RedoRole.Report>> reportsByNode = new TreeMap<>();
        for (StageReplica replica : replicas.values()) {
            BacklogController backlog = findBacklogController(replica);
            if (backlog != null && backlog.needsPeerReports()) {
                RedoRole.Report report = backlog.createReport();
                replica.listPeers()
                        .forEach(peer -> reportsByNode
                                .computeIfAbsent(peer, _ -> new ArrayList<>())
                                .add(report));
            }
        }
        reportsByNode.forEach((node, reports) -> {
            if (calledNodes.add(node)) {
                callPeer(node, new Reports(endpoint.name(), reports));
            }
        });
    }

    private static @Nullable BacklogController findBacklogController(@Nullable StageReplica replica) {
        return replica != null && replica.findRun() instanceof FragmentRun run ? run.getBacklogController() : null;
    }

    private void callPeer(String node, Reports request) {
        Futures.addCallbacks(
                endpoint.rpc().call(node, EXCHANGE_REDO_REPORTS, request, CALL_TIMEOUT_NANOS),
                response -> {
                    calledNodes.remove(node);
                    acceptReports(response);
                },
                error -> {
                    calledNodes.remove(node);
                    LOG.debug("Cannot exchange redo reports with {}: {}", node, error.getMessage());
                });
    }

    /** Returns the reports of the local replicas of the same fragments. */
    private Reports acceptReports(Reports received) {
        List<RedoRole.Report> localReports = new ArrayList<>();
        for (RedoRole.Report report : received.reports()) {
            BacklogController backlog = findBacklogController(replicas.get(report.fragment()));
            if (backlog != null) {
                backlog.recordPeerReport(received.node(), report);
                localReports.add(backlog.createReport());
            }
        }
        return new Reports(endpoint.name(), localReports);
    }
}

package org.australis.dataflow;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.io.Futures;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.RpcMethod;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the checkpoints that failed replicas copy from their peers. They have no session to their producers, but need the input
 * after their checkpoint if those peers are lost.
 */
final class FailedReplicaReporter {
    private static final Logger LOG = LoggerFactory.getLogger(FailedReplicaReporter.class);
    private static final RpcMethod<Request, Boolean> REPORT_CHECKPOINT =
            new RpcMethod<>("report_checkpoint", Request.class, Boolean.class);

    /** The request of {@link #REPORT_CHECKPOINT}. */
    record Request(ConsumerCheckpoints.Replica replica, long time) {}

    private final Endpoint endpoint;
    private final ConsumerCheckpoints checkpoints;

    FailedReplicaReporter(Endpoint endpoint, ConsumerCheckpoints checkpoints) {
        this.endpoint = endpoint;
        this.checkpoints = checkpoints;
        endpoint.rpc().register(REPORT_CHECKPOINT, request -> {
            checkpoints.recordDirectReport(request.replica(), request.time());
            return CompletableFuture.completedFuture(true);
        });
    }

    /** {@code fragments} are those with a replica on this node. */
    void sendReports(Collection<FragmentId> fragments, Map<Long, DeployedQuery> queries, CatalogSnapshot snapshot) {
        for (FragmentId id : fragments) {
            DeployedQuery query = queries.get(id.queryId());
            Long time = checkpoints.findLocalCheckpoint(id);
            if (query == null
                    || time == null
                    || query.getFailures().findReplicaFailure(id.stage(), id.partition(), endpoint.name()) == null) {
                continue;
            }

            Request request = new Request(new ConsumerCheckpoints.Replica(id, endpoint.name()), time);
            for (String node : listProducerNodes(query, id.stage(), snapshot)) {
                Futures.addCallbacks(
                        endpoint.rpc()
                                .call(
                                        node,
                                        REPORT_CHECKPOINT,
                                        request,
                                        endpoint.timeouts().sessionTimeoutNanos()),
                        _ -> {},
                        error -> LOG.debug(
                                "Cannot report the checkpoint of {} to {}: {}", id, node, error.getMessage()));
            }
        }
    }

    private static Set<String> listProducerNodes(DeployedQuery query, int stage, CatalogSnapshot snapshot) {
        Set<String> nodes = new TreeSet<>();
        for (QueryPlan.StageInput input : query.getStage(stage).inputs()) {
            if (input.scan()) {
                snapshot.list(PartitionEntry.KIND).stream()
                        .filter(partition -> partition
                                .id()
                                .table()
                                .equals(query.getScan(input.index()).table()))
                        .forEach(partition -> nodes.addAll(partition.members()));
            } else {
                query.getEntry()
                        .stages()
                        .get(input.index())
                        .replicasByPartition()
                        .forEach(nodes::addAll);
            }
        }
        return nodes;
    }
}

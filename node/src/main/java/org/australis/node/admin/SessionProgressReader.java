package org.australis.node.admin;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.OpenSessions;
import org.australis.protocol.admin.AdminMethods.SessionProgress;
import org.australis.sql.time.AlertTimingAnalysis;
import org.australis.transport.Endpoint;

/** Combines the open sessions of a query's fragments into its {@link SessionProgress}. */
final class SessionProgressReader {
    private static final long TIMEOUT_NANOS = 2 * Timestamps.SECOND;

    private SessionProgressReader() {}

    static CompletableFuture<SessionProgress> fetchProgress(Endpoint endpoint, CatalogSnapshot snapshot, String name) {
        QueryEntry query = snapshot.get(QueryEntry.KIND, name);
        AlertTimingAnalysis.Delay delay = AlertTimingAnalysis.deriveDelay(
                query.plan(), table -> snapshot.get(TableEntry.KIND, table).definition());
        // The replacement of a version with sessions may have none.
        List<Integer> stages = delay.sessionDepth() == 0
                ? List.of(query.stages().size() - 1)
                : IntStream.range(0, query.stages().size())
                        .filter(stage -> AlertTimingAnalysis.hasSessions(
                                query.plan().stages().get(stage).root()))
                        .boxed()
                        .toList();
        return Futures.collectAll(stages.stream()
                        .flatMap(stage -> query.stages().get(stage).replicasByPartition().stream())
                        .flatMap(List::stream)
                        .distinct()
                        .map(node -> endpoint.rpc()
                                .call(node, OpenSessions.LIST_OPEN_SESSIONS, query.id(), TIMEOUT_NANOS)
                                .thenApply(OpenSessions::replicas)
                                .exceptionally(_ -> List.of()))
                        .toList())
                .thenApply(responses -> combineReplicas(
                        query, stages, responses.stream().flatMap(List::stream).toList(), delay));
    }

    private static SessionProgress combineReplicas(
            QueryEntry query,
            List<Integer> stages,
            List<OpenSessions.Replica> replicas,
            AlertTimingAnalysis.Delay delay) {
        long start = Timestamps.END;
        long cursor = query.computeRecordStart();
        for (int stage : stages) {
            for (int partition = 0;
                    partition < query.stages().get(stage).replicasByPartition().size();
                    partition++) {
                OpenSessions.Replica replica = selectLatestReplica(query, replicas, stage, partition);
                start = Math.min(start, replica.start());
                cursor = Math.max(cursor, replica.cursor());
            }
        }
        return new SessionProgress(
                query.id(),
                Timestamps.subtract(start, delay.boundedNanos()),
                delay.sessionDepth() == 0 ? cursor : Timestamps.add(cursor, delay.boundedNanos()),
                delay.sessionDepth());
    }

    private static OpenSessions.Replica selectLatestReplica(
            QueryEntry query, List<OpenSessions.Replica> replicas, int stage, int partition) {
        return replicas.stream()
                .filter(replica -> replica.stage() == stage && replica.partition() == partition)
                .max(Comparator.comparingLong(OpenSessions.Replica::start))
                .orElseThrow(() -> new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "no replica of stage " + stage + ", partition " + partition + " of query " + query.name()
                                + " answers"));
    }
}

package org.australis.dataflow;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.protocol.RpcMethod;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each replica's latest {@link OutputDigest.Mark} to its peers, in one call per node. The replica that is ahead
 * finds a mismatch. It cannot tell which output is right, so it stops, and its reports stop the others.
 */
final class DigestExchange {

    private static final Logger LOG = LoggerFactory.getLogger(DigestExchange.class);
    private static final RpcMethod<Reports, Boolean> COMPARE_DIGESTS =
            new RpcMethod<>("compare_digests", Reports.class, Boolean.class);

    /** One replica's mark, and whether that replica has found or heard of a mismatch. */
    record Report(FragmentId fragment, OutputDigest.Mark mark, boolean mismatched) {}

    /** The request of {@link #COMPARE_DIGESTS}. */
    record Reports(String node, List<Report> reports) {}

    private final Endpoint endpoint;
    private final Map<FragmentId, StageReplica> replicas;

    /** {@code replicas} is the host's live map. */
    DigestExchange(Endpoint endpoint, Map<FragmentId, StageReplica> replicas) {
        this.endpoint = endpoint;
        this.replicas = replicas;
        endpoint.rpc().register(COMPARE_DIGESTS, request -> {
            request.reports().forEach(report -> compareReport(request.node(), report));
            return CompletableFuture.completedFuture(true);
        });
    }

    void sendReports() {
        Map<String, List<Report>> reportsByNode = new TreeMap<>();
        replicas.forEach((id, replica) -> {
            OutputDigest.Mark mark = replica.getDigest().findLastMark();
            if (mark != null && !replica.isClosed()) {
                Report report = new Report(id, mark, replica.getDigest().isMismatched());
                replica.listPeers()
                        .forEach(peer -> reportsByNode
                                .computeIfAbsent(peer, _ -> new ArrayList<>())
                                .add(report));
            }
        });
        reportsByNode.forEach((node, reports) -> Futures.addCallbacks(
                endpoint.rpc()
                        .call(
                                node,
                                COMPARE_DIGESTS,
                                new Reports(endpoint.name(), reports),
                                endpoint.timeouts().sessionTimeoutNanos()),
                _ -> {},
                error -> LOG.debug("Cannot compare digests with {}: {}", node, error.getMessage())));
    }

    private void compareReport(String node, Report report) {
        StageReplica replica = replicas.get(report.fragment());
        if (replica != null
                && !replica.getDigest().isMismatched()
                && (report.mismatched() || replica.getDigest().contradicts(report.mark()))) {
            replica.getDigest().recordMismatch();
            replica.onFailure(new AustralisException(
                    AustralisException.Code.INTERNAL,
                    "the stable output of its replicas on " + endpoint.name() + " and " + node + " differs before "
                            + Timestamps.format(report.mark().time())));
        }
    }
}

package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.protocol.RpcMethod;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link ReplayRole}s of a node. It exchanges their reports with the peers in one call per node, and admits their copies. */
public final class ReplayRoles {
    private static final Logger LOG = LoggerFactory.getLogger(ReplayRoles.class);
    private static final RpcMethod<Reports, Reports> EXCHANGE_REPORTS =
            new RpcMethod<>("exchange_replay_reports", Reports.class, Reports.class);

    /** The intermediate copies of one fragment transfer at most 250 kB/s. Each counts with at least {@link #MIN_COPY_BYTES}. */
    private static final long NANOS_PER_COPIED_BYTE = 4000;

    private static final long MIN_COPY_BYTES = 250_000;

    /** More roles without a backlog than this take turns to look for one, up to {@link #MAX_UPDATE_STRIDE} rounds apart. */
    private static final int MAX_UPDATE_COUNT = 256;

    private static final int MAX_UPDATE_STRIDE = 8;

    /** The request and the response of {@link #EXCHANGE_REPORTS}. */
    record Reports(String node, List<ReplayRole.Report> reports) {}

    private record Replica(ReplayRole role, Supplier<List<String>> nodeLister, Runnable progressUpdater) {}

    private final Endpoint endpoint;
    private final Map<FragmentId, Replica> replicas = new LinkedHashMap<>();

    /** The reports that nodes with smaller names have requested since the last {@link #sendReports}, by node. */
    private final Map<String, Set<FragmentId>> answeredFragments = new HashMap<>();

    private Scheduler.@Nullable Timer timer;
    private long updateRoundCount;
    private long nextIntermediateCopyNanos = Long.MIN_VALUE;

    ReplayRoles(Endpoint endpoint) {
        this.endpoint = endpoint;
        endpoint.rpc().register(EXCHANGE_REPORTS, request -> CompletableFuture.completedFuture(answerReports(request)));
    }

    /**
     * Creates the role of this node's replica of {@code fragment}.
     *
     * @param nodeLister returns the nodes of all replicas
     * @param progressUpdater must call {@link ReplayRole#applyProgress}
     */
    public ReplayRole addRole(FragmentId fragment, Supplier<List<String>> nodeLister, Runnable progressUpdater) {
        ReplayRole role = new ReplayRole(fragment, endpoint.name(), endpoint.timeouts(), getObserverNanos());
        replicas.put(fragment, new Replica(role, nodeLister, progressUpdater));
        if (timer == null) {
            timer = endpoint.scheduler()
                    .scheduleRepeatedly(endpoint.timeouts().retryIntervalNanos(), this::sendReports);
        }
        return role;
    }

    public void removeRole(FragmentId fragment) {
        replicas.remove(fragment);
    }

    /** Returns the time for the roles. It stands still while this node is behind in reading, so that no peer then seems silent. */
    public long getObserverNanos() {
        return endpoint.messenger().getObserverNanos();
    }

    void updateRoles() {
        int stride = Math.clamp(Math.ceilDiv(replicas.size(), MAX_UPDATE_COUNT), 1, MAX_UPDATE_STRIDE);
        long index = updateRoundCount++;
        for (Replica replica : replicas.values()) {
            if (index++ % stride == 0 || replica.role().getState() != ReplayRole.State.CURRENT) {
                replica.progressUpdater().run();
            }
        }
    }

    private void sendReports() {
        updateRoles();
        Map<String, List<ReplayRole.Report>> reportsByNode = new TreeMap<>();
        for (Replica replica : replicas.values()) {
            if (replica.role().getState() != ReplayRole.State.CURRENT) {
                replica.nodeLister()
                        .get()
                        .forEach(node -> reportsByNode
                                .computeIfAbsent(node, _ -> new ArrayList<>())
                                .add(replica.role().createReport()));
            }
        }
        reportsByNode.remove(endpoint.name());
        reportsByNode.forEach((node, reports) -> reports.removeIf(
                report -> answeredFragments.getOrDefault(node, Set.of()).contains(report.fragment())));
        reportsByNode.values().removeIf(List::isEmpty);
        answeredFragments.clear();
        reportsByNode.forEach((node, reports) -> Futures.addCallbacks(
                endpoint.rpc()
                        .call(
                                node,
                                EXCHANGE_REPORTS,
                                new Reports(endpoint.name(), reports),
                                endpoint.timeouts().sessionTimeoutNanos()),
                this::acceptReports,
                error -> LOG.debug("Cannot exchange replay reports with {}: {}", node, error.getMessage())));
        admitCopies();
    }

    /** One call informs both nodes, so the node with the larger name does not repeat it. */
    private Reports answerReports(Reports request) {
        Reports response = acceptReports(request);
        if (request.node().compareTo(endpoint.name()) < 0) {
            response.reports()
                    .forEach(report -> answeredFragments
                            .computeIfAbsent(request.node(), _ -> new HashSet<>())
                            .add(report.fragment()));
        }
        return response;
    }

    /** Returns the reports of the local replicas of the same fragments. */
    private Reports acceptReports(Reports received) {
        List<ReplayRole.Report> localReports = new ArrayList<>();
        for (ReplayRole.Report report : received.reports()) {
            Replica replica = replicas.get(report.fragment());
            if (replica != null) {
                replica.role().recordReport(received.node(), report, getObserverNanos());
                replica.progressUpdater().run();
                localReports.add(replica.role().createReport());
            }
        }
        admitCopies();
        return new Reports(endpoint.name(), localReports);
    }

    /**
     * A copy of a peer that has finished starts as soon as memory allows. Copies of one that still replays only bound the work that its
     * failure would lose, so the node starts them one after the other, at a bounded rate.
     */
    private void admitCopies() {
        long now = getObserverNanos();
        long quotaBytes = endpoint.capacities().heapBytes() / 16;
        long installingBytes = replicas.values().stream()
                .mapToLong(replica -> replica.role().getInstallingBytes())
                .sum();
        List<ReplayRole> roles = replicas.values().stream()
                .map(Replica::role)
                .filter(ReplayRole::isStandby)
                .sorted(Comparator.comparingLong(ReplayRole::getLastCopyNanos))
                .toList();
        for (ReplayRole role : roles) {
            ReplayRole.Report peer = role.findInstallableState();
            if (peer != null
                    && (installingBytes == 0 || installingBytes + peer.stateBytes() <= quotaBytes)
                    && (peer.state() == ReplayRole.State.CURRENT || isIntermediateCopyDue(role, peer, now))) {
                role.beginInstallation(now);
                installingBytes += peer.stateBytes();
                nextIntermediateCopyNanos = now + endpoint.timeouts().retryIntervalNanos();
            }
        }
    }

    private boolean isIntermediateCopyDue(ReplayRole role, ReplayRole.Report peer, long nowNanos) {
        return nowNanos >= nextIntermediateCopyNanos
                && (nowNanos - role.getLastCopyNanos()) / NANOS_PER_COPIED_BYTE
                        >= Math.max(MIN_COPY_BYTES, peer.stateBytes());
    }
}

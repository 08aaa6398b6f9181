package org.australis.lab.history;

import static org.australis.core.time.Timestamps.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.australis.client.AustralisClient;
import org.australis.client.Subscription;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.Polling;
import org.australis.protocol.admin.ClusterStatus;

/** Runs statements and reads the placement while the load runs. */
final class Administrator {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    /** A temporary query starts this far in the past, so that it begins with a backlog. */
    private static final long BACKLOG_DURATION = 3 * SECOND;
    /** No window of these queries contains a whole second in its interior, so a later start omits no row after it. */
    private static final List<CheckedQuery> TEMPORARY_QUERIES =
            List.copyOf(EnumSet.complementOf(EnumSet.of(CheckedQuery.HOPPING, CheckedQuery.SESSIONS)));

    /** A copy of a checked query that exists during one fault. */
    record TemporaryQuery(String name, SubscriberLog log, Subscription subscription) {}

    private final AustralisClient client;
    private final ClusterConfig config;
    private final RunClock clock;
    private final Consumer<Violation> violationListener;
    private final SplittableRandom random;
    private List<History.Replica> placement = List.of();
    private int queryCount;

    Administrator(
            AustralisClient client,
            ClusterConfig config,
            RunClock clock,
            Consumer<Violation> violationListener,
            long seed) {
        this.client = client;
        this.config = config;
        this.clock = clock;
        this.violationListener = violationListener;
        random = new SplittableRandom(seed);
    }

    TemporaryQuery createQuery(SubscriberDriver subscribers) {
        CheckedQuery query = TEMPORARY_QUERIES.get(random.nextInt(TEMPORARY_QUERIES.size()));
        String name = "temporary_" + ++queryCount;
        long start = Workload.truncateToSecond(Workload.START_TIME + clock.readElapsed() - BACKLOG_DURATION);
        executeStatement(query.formatDefinition(name, ", start = '" + Timestamps.format(start) + "'"));
        SubscriberLog log = new SubscriberLog(query, name, null, start);
        return new TemporaryQuery(name, log, subscribers.subscribeInRandomRegion(name, log));
    }

    /** Drops the query when its stable output covers {@code fault}, or after a timeout. */
    void dropQuery(TemporaryQuery query, Fault fault) {
        query.log().setRequiredFrontier(Workload.START_TIME + fault.end());
        Polling.tryWaitUntil(query.log()::hasEnded, Duration.ofNanos(TimingChecker.MAX_CORRECTION_TIME));
        query.subscription().close();
        executeStatement("DROP QUERY IF EXISTS " + query.name() + " PURGE");
    }

    /** Sends the statement again while the answer is UNAVAILABLE. Any other error, or the timeout, is a violation. */
    void executeStatement(String statement) {
        long start = clock.readElapsed();
        for (int attempt = 0; ; attempt++) {
            try {
                client.executeSql(statement);
                return;
            } catch (AustralisException exception) {
                if (attempt > 0 && exception.code() == AustralisException.Code.CONFLICT) {
                    // An earlier attempt has taken effect.
                    return;
                }
                long now = clock.readElapsed();
                if (exception.code() != AustralisException.Code.UNAVAILABLE || now - start > TIMEOUT.toNanos()) {
                    violationListener.accept(new Violation(
                            Violation.Promise.ADMINISTRATION,
                            statement.lines().findFirst().orElseThrow(),
                            start,
                            now,
                            exception.toString()));
                    return;
                }
            }
        }
    }

    /** Returns the current placement or, if the status is incomplete, the last one that was read. */
    List<History.Replica> readPlacement() {
        Polling.waitUntil(
                () -> {
                    refreshPlacement();
                    return !placement.isEmpty();
                },
                TIMEOUT,
                () -> "the status does not list the replicas of every node and query");
        return placement;
    }

    private void refreshPlacement() {
        ClusterStatus status;
        try {
            status = client.getStatus();
        } catch (AustralisException exception) {
            return;
        }
        List<History.Replica> replicas = new ArrayList<>();
        for (CheckedQuery query : CheckedQuery.values()) {
            List<History.Replica> queryReplicas = status.queries().stream()
                    .filter(queryStatus -> queryStatus.name().equals(query.getName()))
                    .flatMap(queryStatus -> queryStatus.fragments().stream())
                    .map(fragment -> new History.Replica(
                            query,
                            fragment.stage(),
                            fragment.partition(),
                            fragment.node(),
                            config.getNode(fragment.node()).region()))
                    .toList();
            if (queryReplicas.isEmpty()) {
                return;
            }
            replicas.addAll(queryReplicas);
        }
        if (replicas.size() >= placement.size() && status.nodes().stream().allMatch(ClusterStatus.NodeStatus::ready)) {
            placement = replicas;
        }
    }
}

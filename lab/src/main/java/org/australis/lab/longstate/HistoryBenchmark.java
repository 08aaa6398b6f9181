package org.australis.lab.longstate;

import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.australis.client.AustralisClient;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.Polling;
import org.australis.protocol.admin.ClusterStatus;

/** Loads the history into an empty cluster, runs the phases, and prints one line for each. It passes if no row was late, and the records are right. */
public final class HistoryBenchmark {
    /** DuckDB gets about this many rows, and all those of one hot key. */
    private static final long SAMPLE_ROW_COUNT = 1_000_000;

    /** A query is current when its stable output is at most this old. */
    private static final long CURRENT_LAG_NANOS = Timestamps.SECOND;

    private static final Duration TIMEOUT = Duration.ofHours(4);

    private interface Phase {
        void run() throws IOException;
    }

    private final LocalCluster cluster;
    private final AustralisClient client;
    private final HistoryOracle oracle;
    private final HistoryOptions options;
    private final PrintWriter output;
    private final Map<HistoryQuery, QueryObserver> observers = new EnumMap<>(HistoryQuery.class);
    private final HistorySource source;
    private boolean hasLateRows;

    private HistoryBenchmark(
            LocalCluster cluster,
            AustralisClient client,
            HistoryOracle oracle,
            HistoryOptions options,
            PrintWriter output) {
        this.cluster = cluster;
        this.client = client;
        this.oracle = oracle;
        this.options = options;
        this.output = output;
        client.executeSql(HistorySource.SCHEMA);
        source = new HistorySource(client.openSource("detections"), oracle, options);
    }

    /** Returns whether the run has passed. */
    public static boolean runBenchmark(LocalCluster cluster, HistoryOptions options, PrintWriter output)
            throws IOException, SQLException {
        try (HistoryOracle oracle = new HistoryOracle(Math.ceilDiv(options.rowCount(), SAMPLE_ROW_COUNT));
                AustralisClient client = AustralisClient.connect(cluster.getDirectory(), "r01")) {
            HistoryBenchmark benchmark = new HistoryBenchmark(cluster, client, oracle, options, output);
            benchmark.loadHistory();
            benchmark.runPhases();
            return benchmark.verifyRecords() && !benchmark.hasLateRows;
        }
    }

    private void loadHistory() {
        for (HistoryQuery query :
                EnumSet.of(HistoryQuery.BRIGHT, options.queries().toArray(HistoryQuery[]::new))) {
            client.executeSql(query.formatCreateStatement());
            QueryObserver observer = new QueryObserver(oracle::isSampled);
            observers.put(query, observer);
            client.subscribe(query.getName(), Timestamps.BEGINNING, observer);
        }
        long startNanos = System.nanoTime();
        source.sendHistory();
        printLine("history of %d rows stored in %.1f s", options.rowCount(), computeSecondsSince(startNanos));
        waitUntilReplicasAreCurrent();
        printLine("all replicas current after %.1f s", computeSecondsSince(startNanos));
        for (HistoryQuery query : observers.keySet()) {
            ClusterStatus.FragmentStatus replica = listReplicas(query).getFirst();
            printLine(
                    "  %s: %d MiB on the heap, %d MiB on disk",
                    query.getName(), replica.stateBytes() >> 20, replica.fileBytes() >> 20);
        }
    }

    private void runPhases() throws IOException {
        runPhase("uniform keys", () -> waitFor(options.phaseDuration()));
        source.setHotKeys(true);
        runPhase("hot keys", () -> waitFor(options.phaseDuration()));
        source.setHotKeys(false);
        for (Duration outage : options.outages()) {
            source.setSiteSilent(true);
            runPhase("one site silent", () -> waitFor(outage));
            source.setSiteSilent(false);
            runPhase(
                    "correction",
                    () -> waitUntil(() ->
                            observers.values().stream().allMatch(observer -> isCurrent(observer.getStableFrontier()))));
            runPhase("all replicas current", this::waitUntilReplicasAreCurrent);
        }
        String node = listReplicas(options.queries().getFirst()).getLast().node();
        runPhase("restart of " + node, () -> {
            cluster.restartNode(node);
            waitUntilReplicasAreCurrent();
        });
        runPhase("empty disk of " + node, () -> {
            cluster.eraseNode(node);
            cluster.restartNode(node);
            waitUntilReplicasAreCurrent();
        });
    }

    private void runPhase(String name, Phase phase) throws IOException {
        observers.values().forEach(QueryObserver::takeMaxLagNanos);
        long startNanos = System.nanoTime();
        phase.run();
        List<String> lags = new ArrayList<>();
        observers.forEach((query, observer) -> {
            long lagNanos = observer.takeMaxLagNanos();
            boolean isLate = lagNanos > query.getMaxDelayNanos();
            hasLateRows |= isLate;
            lags.add(query.getName() + " " + lagNanos / Timestamps.MILLISECOND + " ms" + (isLate ? " (LATE)" : ""));
        });
        printLine("%s: %.1f s; longest delay: %s", name, computeSecondsSince(startNanos), String.join(", ", lags));
    }

    private boolean verifyRecords() throws SQLException {
        source.closeStreams();
        waitUntil(
                () -> observers.values().stream().allMatch(observer -> observer.getStableFrontier() == Timestamps.END));
        boolean areEqual = true;
        for (Map.Entry<HistoryQuery, QueryObserver> entry : observers.entrySet()) {
            HistoryOracle.Digest expected = oracle.computeDigest(entry.getKey());
            HistoryOracle.Digest actual = entry.getValue().getDigest();
            areEqual &= actual.equals(expected);
            printLine(
                    "%s: the %d rows of the sampled keys %s the %d of DuckDB",
                    entry.getKey().getName(),
                    actual.rowCount(),
                    actual.equals(expected) ? "equal" : "DIFFER from",
                    expected.rowCount());
        }
        return areEqual;
    }

    private List<ClusterStatus.FragmentStatus> listReplicas(HistoryQuery query) {
        return client.getStatus(query.getName()).queries().getFirst().fragments();
    }

    /** A node that does not answer has no replicas in the status. */
    private void waitUntilReplicasAreCurrent() {
        waitUntil(() -> {
            waitFor(Duration.ofMillis(200));
            ClusterStatus status = client.getStatus();
            return status.queries().stream()
                    .allMatch(query -> query.fragments().size() >= 2
                            && query.fragments().stream().allMatch(replica -> isCurrent(replica.stableFrontier())));
        });
    }

    private static boolean isCurrent(long stableFrontier) {
        return stableFrontier >= HistorySource.readClock() - CURRENT_LAG_NANOS;
    }

    private void waitUntil(BooleanSupplier condition) {
        Polling.waitUntil(
                () -> {
                    source.checkFailure();
                    observers.values().forEach(QueryObserver::getStableFrontier);
                    return condition.getAsBoolean();
                },
                TIMEOUT,
                () -> "the queries have not become current");
    }

    private static void waitFor(Duration duration) {
        var _ = Polling.tryWaitUntil(() -> false, duration);
    }

    private static double computeSecondsSince(long startNanos) {
        return (double) (System.nanoTime() - startNanos) / Timestamps.SECOND;
    }

    @SuppressWarnings("AnnotateFormatMethod") // The module does not depend on the annotations of Error Prone.
    private void printLine(String format, Object... arguments) {
        output.println(String.format(Locale.ROOT, format, arguments));
        output.flush();
    }
}

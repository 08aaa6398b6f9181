package org.australis.lab.skywatch.run;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.batch.BatchCodec;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.cluster.Polling;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.protocol.admin.AdminMethods.TableDescription;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.runtime.ClusterDirectory;
import org.jspecify.annotations.Nullable;

/** The sources and subscribers of one process: those of all regions for a local cluster, or of one for a deployed cluster. */
final class Harness implements AutoCloseable {
    static final Duration SETUP_TIMEOUT = Duration.ofMinutes(2);

    private final ClusterDirectory directory;
    private final RunOptions options;
    private final WallClock clock;
    private final RunListener listener;
    private final Path outputDirectory;
    private final AustralisClient client;
    private final Subscribers subscribers = new Subscribers();
    private final LoadGenerator load;
    private @Nullable QueryChurn churn;

    /** The cluster's status is requested from {@code regionIndex}, and saved in {@code outputDirectory}. */
    Harness(
            ClusterDirectory directory,
            int regionIndex,
            RunOptions options,
            WallClock clock,
            RunListener listener,
            Path outputDirectory) {
        this.directory = directory;
        this.options = options;
        this.clock = clock;
        this.listener = listener;
        this.outputDirectory = outputDirectory;
        client = AustralisClient.connect(directory, LocalClusterOptions.formatRegionName(regionIndex));
        load = new LoadGenerator(clock, options.boundaries(), options.seed());
    }

    AustralisClient getClient() {
        return client;
    }

    static void createWorkload(AustralisClient client, RunOptions options) {
        client.executeSql(SkyWatchWorkload.formatSchemaSql(options.retention()));
        client.loadReferenceTable(
                SkyWatchWorkload.KNOWN_SOURCES_TABLE, options.createTraffic(0).getKnownSources());
        client.executeSql(IntStream.range(0, options.cluster().regionCount())
                .mapToObj(region -> SkyWatchWorkload.formatStreamSql(region, options.beamsPerSite()))
                .collect(Collectors.joining("\n")));
        // A script has at most 2,000 queries and views.
        options.queries().stream()
                .map(SkyWatchQuery::sql)
                .gather(Gatherers.windowFixed(SkyWatchWorkload.FULL_QUERY_COUNT))
                .forEach(statements -> client.executeSql(String.join("\n", statements)));
    }

    /** Subscribes to the queries of {@code part} in each region. Only the first part opens the regions' sources. */
    Placement connectClients(List<Integer> regionIndexes, QueryPart part) throws IOException {
        Map<String, TableDescription> tables = Stream.of(
                        SkyWatchWorkload.DETECTIONS_TABLE, SkyWatchWorkload.NOTICES_TABLE)
                .collect(Collectors.toMap(Function.identity(), client::describeTable));
        if (part.isFirst()) {
            load.connectRegions(directory, regionIndexes, tables, options.beamsPerSite());
        }
        for (int regionIndex : regionIndexes) {
            subscribers.subscribeRegion(
                    directory,
                    regionIndex,
                    part.selectQueries(options.listSubscribedQueries(regionIndex)),
                    clock,
                    listener);
        }
        if (!waitForSubscribers(SubscriptionHistory::hasStarted, SETUP_TIMEOUT, "started")) {
            throw new AustralisException(AustralisException.Code.UNAVAILABLE, "the subscriptions did not start");
        }
        return Placement.fromStatus(
                directory.readConfig(), saveStatus("status-before-load.json").queries());
    }

    /** Runs the generator until it has been compiled, so that the first ticks are sent on time. */
    void compileGenerator() {
        SkyWatchTraffic traffic = options.createTraffic(0);
        for (int tick = 0; tick < 3 * SkyWatchTraffic.TICKS_PER_SECOND; tick++) {
            BatchCodec.encode(traffic.generateAllDetections(tick, tick + 1L));
        }
    }

    /** The sources close their streams after {@code tickCount} ticks, or at {@link #finishSending}. */
    void startSending(SkyWatchTraffic traffic, long tickCount) {
        load.startSending(traffic, tickCount);
    }

    /** Starts the churn of the options, if they have one. One process of a run calls it. */
    void startChurn(long startTime, long endTime) {
        if (options.churnInterval() != null) {
            churn = new QueryChurn(directory, options, clock);
            churn.startChanges(options.churnInterval(), startTime, endTime);
        }
    }

    ChurnRecord getChurnRecord() {
        return churn == null ? ChurnRecord.EMPTY : churn.createRecord();
    }

    /** Closes the streams now, and returns the number of ticks that were sent. */
    long finishSending() {
        if (churn != null) {
            churn.stopChanges();
        }
        return load.finishSending();
    }

    /** Waits for the end of every subscription and for every acknowledgement. A timeout is left to the gate to report. */
    void waitForEnd() throws IOException {
        listener.onPhase(RunListener.Phase.CLOSING_STREAMS);
        if (waitForSubscribers(
                history -> history.getStableFrontier() == Timestamps.END, options.recoveryTimeout(), "ended")) {
            waitUntil(load::isFullyAcknowledged, options.recoveryTimeout());
            if (churn != null) {
                churn.stopChanges();
                waitUntil(churn::haveAllEnded, options.recoveryTimeout());
            }
        }
    }

    void loadUntil(long time) {
        waitUntil(() -> false, Duration.ofNanos(time - clock.getTime()));
    }

    /** Returns false after a timeout, and throws as soon as a source or a subscription has failed. */
    private boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        return Polling.tryWaitUntil(
                () -> {
                    Optional<String> failure = load.findFailure().or(subscribers::findFailure);
                    if (failure.isPresent()) {
                        throw new AustralisException(AustralisException.Code.INTERNAL, failure.get());
                    }
                    return condition.getAsBoolean();
                },
                timeout);
    }

    boolean waitForSubscribers(Predicate<SubscriptionHistory> condition, Duration timeout, String expectedState)
            throws IOException {
        if (waitUntil(() -> subscribers.listPendingNames(condition).isEmpty(), timeout)) {
            return true;
        }
        List<String> names = subscribers.listPendingNames(condition);
        listener.onProgress(names.size() + " subscriptions have not " + expectedState + " after " + timeout.toSeconds()
                + " s, such as " + names.subList(0, Math.min(5, names.size())));
        try {
            saveStatus("status-not-" + expectedState + ".json");
        } catch (AustralisException exception) {
            listener.onProgress("cannot get the cluster's status: " + exception.getMessage());
        }
        return false;
    }

    private ClusterStatus saveStatus(String fileName) throws IOException {
        ClusterStatus status = client.getStatus();
        Files.write(outputDirectory.resolve(fileName), Json.encode(status));
        return status;
    }

    /** Returns the counters of this process. Those of the cluster are 0. */
    ResourceSample takeSample() {
        return new ResourceSample(
                clock.getTime(),
                0,
                0,
                ResourceMonitor.readCpuNanos(ProcessHandle.current()),
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .filter(collector -> !collector.getName().matches(".*(Cycles|Concurrent).*"))
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum(),
                0,
                load.countTuples());
    }

    String describeBacklog() {
        long now = clock.getTime();
        List<String> laggingNames = subscribers.listPendingNames(history ->
                history.getStableFrontier() > now - history.getQuery().maxDelayNanos());
        return load.countUnacknowledgedSegments() + " segments unacknowledged, " + laggingNames.size() + " of "
                + subscribers.listHistories().size() + " subscriptions not stable"
                + (laggingNames.isEmpty() ? "" : ", such as " + laggingNames.getFirst());
    }

    List<SubscriptionHistory> listSubscriptions() {
        return subscribers.listHistories();
    }

    LoadLog getLoadLog() {
        return load.getLog();
    }

    @Override
    public void close() {
        if (churn != null) {
            churn.close();
        }
        load.close();
        subscribers.close();
        client.close();
    }
}

package org.australis.lab.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.HttpApi;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.Polling;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;

/** Starts a cluster, and records and checks its clients' history under load and faults. One instance is one run. */
public final class FaultRun {
    private static final Duration END_TIMEOUT = Duration.ofSeconds(60);
    /** Without a correction the logs are not trimmed and the sources keep their rows, so the run ends after this. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    private final FaultRunOptions options;
    private final Path directory;
    private final Consumer<String> progressListener;
    private final LocalCluster cluster;
    private final RunClock clock = new RunClock(System.nanoTime() + Timestamps.SECOND);
    private final History history;
    private final MachineMonitor monitor;
    private final ViolationReporter reporter;
    private final HistoryChecker checker;
    private final FaultInjector injector;
    private final Administrator administrator;
    private final SubscriberDriver subscribers;

    private FaultRun(
            FaultRunOptions options,
            Path directory,
            Consumer<String> progressListener,
            LocalCluster cluster,
            List<AustralisClient> clients)
            throws IOException {
        this.options = options;
        this.directory = directory;
        this.progressListener = progressListener;
        this.cluster = cluster;
        history = new History(options.createWorkload(), options.warmup().toNanos());
        monitor = new MachineMonitor(
                cluster.listNodeNames().stream().map(cluster::getLogFile).toList(),
                history.getInput(),
                Instant.now().minusNanos(clock.readElapsed()));
        reporter = new ViolationReporter(
                history, directory.resolve("violations.tsv"), monitor::describeConditions, progressListener);
        checker = new HistoryChecker(history, reporter, directory);
        injector = new FaultInjector(cluster, clock, options.kinds(), options.seed());
        administrator = new Administrator(
                clients.getFirst(), cluster.getConfig(), clock, reporter::reportViolation, options.seed());
        subscribers = new SubscriberDriver(cluster, clients, checker, clock, options.seed());
    }

    /** {@code directory} gets the cluster, its logs and the evidence. The nodes' data is kept only if the run fails. */
    public static HistoryReport checkCluster(FaultRunOptions options, Path directory, Consumer<String> progressListener)
            throws IOException, InterruptedException, ExecutionException {
        Path clusterPath = directory.resolve("cluster");
        if (new ClusterDirectory(clusterPath).exists()) {
            throw AustralisException.invalid(directory + " holds an earlier run; use another directory");
        }
        HistoryReport report;
        Workload workload = options.createWorkload();
        List<AustralisClient> clients = new ArrayList<>();
        try (LocalCluster cluster = LocalCluster.start(clusterPath, options.cluster());
                HttpApi api = HttpApi.create(cluster.getDirectory(), Duration.ofNanos(TimingChecker.HTTP_TIMEOUT))) {
            cluster.getConfig()
                    .listRegions()
                    .forEach(region -> clients.add(AustralisClient.connect(cluster.getDirectory(), region)));
            clients.getFirst()
                    .executeSql(workload.formatDefinitions(options.retention()) + CheckedQuery.formatDefinitions());
            try (SourceDriver sources = new SourceDriver(cluster, workload, api)) {
                report = new FaultRun(options, directory, progressListener, cluster, clients).runPhases(sources, api);
            }
        } finally {
            clients.forEach(AustralisClient::close);
        }
        Files.writeString(directory.resolve("report.txt"), report.formatText());
        if (report.hasPassed()) {
            Directories.deleteRecursively(clusterPath.resolve("nodes"));
        }
        return report;
    }

    private HistoryReport runPhases(SourceDriver sources, HttpApi api)
            throws IOException, InterruptedException, ExecutionException {
        ExecutorService executor = Executors.newCachedThreadPool();
        try (subscribers) {
            subscribers.startSubscribers(api);
            progressListener.accept("the load starts");
            AtomicBoolean isLastTick = new AtomicBoolean();
            Future<?> load = executor.submit(() -> {
                sources.sendLoad(clock, history.getInput(), isLastTick::get, reporter::reportViolation);
                return null;
            });
            CountDownLatch recordingEnded = new CountDownLatch(1);
            Future<?> checks = executor.submit(() -> {
                while (!recordingEnded.await(1, TimeUnit.SECONDS)) {
                    monitor.collectSample(clock.readElapsed());
                    checker.checkNewEvents();
                }
                return null;
            });
            injectFaults(() -> load.isDone() || checks.isDone());
            isLastTick.set(true);
            load.get();
            progressListener.accept("the load ended at " + Workload.formatElapsed(clock.readElapsed()));
            subscribers.endPauses();
            administrator.executeStatement(Workload.CLOSE_PAUSED_SITE);
            Polling.tryWaitUntil(() -> !sources.hasPendingSegment() && subscribers.haveAllEnded(), END_TIMEOUT);
            sources.reportPendingSegments(reporter::reportViolation);
            replayRecords();
            recordingEnded.countDown();
            checks.get();
            return checker.finishChecks();
        } finally {
            executor.shutdownNow();
        }
    }

    /** After each fault it waits for the correction, so that a time bound has one cause. */
    private void injectFaults(BooleanSupplier hasTaskFailed) throws IOException, InterruptedException {
        clock.sleepUntil(options.warmup().toNanos());
        boolean isCorrected = true;
        while (isCorrected
                && !hasTaskFailed.getAsBoolean()
                && clock.readElapsed()
                        < options.warmup().plus(options.duration()).toNanos()) {
            long delayStart = clock.readElapsed();
            Administrator.TemporaryQuery query = administrator.createQuery(subscribers);
            List<History.Replica> placement = administrator.readPlacement();
            Fault fault = injector.injectFault(delayStart, history, placement);
            appendLine("faults.txt", fault.toString());
            appendLine("placement.txt", "before " + fault + ": " + placement);
            isCorrected = Polling.tryWaitUntil(() -> subscribers.isStableUntil(fault.end()), RECOVERY_TIMEOUT);
            progressListener.accept(fault
                    + (isCorrected ? ", stable at " : ", not stable, so the run ends at ")
                    + Workload.formatElapsed(clock.readElapsed()));
            cluster.restartNodes(reportExitedNodes());
            administrator.dropQuery(query, fault);
        }
    }

    /** Kills and restarts every node, and reads each record again from its beginning. */
    private void replayRecords() throws IOException {
        reportExitedNodes();
        progressListener.accept("restarting every node to read the records again");
        cluster.restartNodes(cluster.listNodeNames());
        for (CheckedQuery query : CheckedQuery.values()) {
            subscribers.subscribeInRandomRegion(query.getName(), new SubscriberLog(query, "replay", null));
        }
        Polling.tryWaitUntil(subscribers::haveAllEnded, END_TIMEOUT);
        reportExitedNodes();
    }

    private List<String> reportExitedNodes() {
        List<String> nodes = cluster.listNodeNames().stream()
                .filter(node -> cluster.findProcess(node).isEmpty())
                .toList();
        long now = clock.readElapsed();
        nodes.forEach(node -> reporter.reportViolation(new Violation(
                Violation.Promise.NODE_SURVIVAL, node, now, now, "it has exited; see " + cluster.getLogFile(node))));
        return nodes;
    }

    private void appendLine(String fileName, String line) throws IOException {
        Files.write(directory.resolve(fileName), List.of(line), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}

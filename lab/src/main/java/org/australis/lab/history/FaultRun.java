package org.australis.lab.history;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.Polling;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;

/** Starts a cluster, records its clients' history under load and faults, and checks it. One instance is one run. */
public final class FaultRun {
    private static final Duration END_TIMEOUT = Duration.ofSeconds(60);

    private final FaultRunOptions options;
    private final Path directory;
    private final Consumer<String> progressListener;
    private final Workload workload;
    private final List<SubscriberLog> subscribers = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private final List<Violation> violations = new ArrayList<>();
    private final List<AustralisClient> clients = new ArrayList<>();

    /** {@code directory} gets the cluster, its logs and the evidence. */
    public FaultRun(FaultRunOptions options, Path directory, Consumer<String> progressListener) {
        this.options = options;
        this.directory = directory;
        this.progressListener = progressListener;
        workload =
                new Workload(options.seed(), options.rate(), options.cluster().regionCount());
    }

    /** Returns the report. The nodes' data is kept only if the run has failed. */
    public HistoryReport checkCluster() throws IOException, InterruptedException, ExecutionException {
        Path clusterPath = directory.resolve("cluster");
        if (new ClusterDirectory(clusterPath).exists()) {
            throw AustralisException.invalid(directory + " holds an earlier run; use another directory");
        }
        History history;
        ExecutorService executor = Executors.newCachedThreadPool();
        try (LocalCluster cluster = LocalCluster.start(clusterPath, options.cluster());
                HttpApi api = HttpApi.create(cluster)) {
            history = recordHistory(cluster, api, executor);
        } finally {
            executor.shutdownNow();
            clients.forEach(AustralisClient::close);
        }
        progressListener.accept("checking the history");
        HistoryReport report = new HistoryReport(history, violations);
        report.writeFiles(directory);
        if (report.hasPassed()) {
            Directories.deleteRecursively(clusterPath.resolve("nodes"));
        }
        return report;
    }

    private History recordHistory(LocalCluster cluster, HttpApi api, ExecutorService executor)
            throws IOException, InterruptedException, ExecutionException {
        List<String> regions = cluster.getConfig().listRegions();
        regions.forEach(region -> clients.add(AustralisClient.connect(cluster.getDirectory(), region)));
        clients.getFirst().executeSql(workload.formatDefinitions() + CheckedQuery.formatDefinitions());
        try (SourceDriver sources = new SourceDriver(cluster, workload, api)) {
            RunClock clock = new RunClock(System.nanoTime() + Timestamps.SECOND);
            for (CheckedQuery query : CheckedQuery.values()) {
                for (int index = 0; index < regions.size(); index++) {
                    subscribeClient(index, new SubscriberLog(query, regions.get(index), regions.get(index)), clock);
                }
                SubscriberLog log = new SubscriberLog(query, "http", null);
                subscribers.add(log);
                HttpSubscriber subscriber = new HttpSubscriber(
                        api, cluster.getConfig().nodes(), log, clock, options.seed() + subscribers.size());
                Callable<Void> task = () -> {
                    subscriber.readEvents();
                    return null;
                };
                var _ = executor.submit(task);
            }
            progressListener.accept("the load starts");
            AtomicBoolean isLastTick = new AtomicBoolean();
            Future<List<Long>> load = executor.submit(() -> sources.sendLoad(clock, isLastTick::get));
            clock.sleepUntil(options.warmup().toNanos());
            List<History.Replica> replicas = listReplicas(cluster);
            FaultInjector injector = new FaultInjector(cluster, clock, options.kinds(), options.seed());
            injectFaults(cluster, injector, clock);
            isLastTick.set(true);
            List<Long> sendTimes = load.get();
            Polling.tryWaitUntil(() -> !sources.hasPendingSegment() && haveAllEnded(), END_TIMEOUT);
            violations.addAll(sources.findViolations());
            checkNodesRun(cluster, clock);
            replayRecords(cluster, injector, clock);
            return new History(workload, sendTimes, options.warmup().toNanos(), faults, replicas, subscribers);
        }
    }

    /** After each fault it waits for the correction, so that a time bound has one cause. */
    private void injectFaults(LocalCluster cluster, FaultInjector injector, RunClock clock)
            throws IOException, InterruptedException {
        while (clock.readElapsed() < options.warmup().plus(options.duration()).toNanos()) {
            Fault fault = injector.injectFault();
            faults.add(fault);
            boolean isCorrected = Polling.tryWaitUntil(
                    () -> subscribers.stream()
                            .allMatch(log -> log.getRegion() == null
                                    || log.getStableFrontier() >= Workload.START_TIME + fault.end()),
                    Duration.ofNanos(TimingChecker.MAX_CORRECTION_TIME));
            progressListener.accept(fault
                    + (isCorrected ? ", stable at " : ", not stable at ")
                    + Workload.formatElapsed(clock.readElapsed()));
            checkNodesRun(cluster, clock);
        }
    }

    /** Kills and restarts every node, and reads each record again from its beginning. */
    private void replayRecords(LocalCluster cluster, FaultInjector injector, RunClock clock) throws IOException {
        progressListener.accept("restarting every node to read the records again");
        injector.restartNodes(cluster.listNodeNames());
        for (CheckedQuery query : CheckedQuery.values()) {
            subscribeClient(subscribers.size() % clients.size(), new SubscriberLog(query, "replay", null), clock);
        }
        Polling.tryWaitUntil(this::haveAllEnded, END_TIMEOUT);
        checkNodesRun(cluster, clock);
    }

    private void subscribeClient(int clientIndex, SubscriberLog log, RunClock clock) {
        subscribers.add(log);
        clients.get(clientIndex)
                .subscribe(log.getQuery().getName(), Timestamps.BEGINNING, new RecordingListener(log, clock));
    }

    private boolean haveAllEnded() {
        return subscribers.stream().allMatch(SubscriberLog::hasEnded);
    }

    private void checkNodesRun(LocalCluster cluster, RunClock clock) {
        for (String node : cluster.listNodeNames()) {
            if (cluster.findProcess(node).isEmpty()) {
                violations.add(new Violation(
                        Violation.Promise.NODE_SURVIVAL,
                        node,
                        "it had exited at " + Workload.formatElapsed(clock.readElapsed())));
            }
        }
    }

    /** Reads the placement from a status to which every node has contributed its replicas. */
    private List<History.Replica> listReplicas(LocalCluster cluster) {
        List<History.Replica> replicas = new ArrayList<>();
        Polling.waitUntil(
                () -> {
                    ClusterStatus status = clients.getFirst().getStatus();
                    replicas.clear();
                    for (ClusterStatus.QueryStatus query : status.queries()) {
                        query.fragments()
                                .forEach(fragment -> replicas.add(new History.Replica(
                                        CheckedQuery.parseName(query.name()),
                                        fragment.stage(),
                                        fragment.partition(),
                                        fragment.node(),
                                        cluster.getConfig()
                                                .getNode(fragment.node())
                                                .region())));
                    }
                    return status.nodes().stream().allMatch(ClusterStatus.NodeStatus::ready)
                            && replicas.stream()
                                            .map(History.Replica::query)
                                            .distinct()
                                            .count()
                                    == CheckedQuery.values().length;
                },
                END_TIMEOUT,
                () -> "the status does not list the replicas of every node and query");
        return replicas;
    }
}

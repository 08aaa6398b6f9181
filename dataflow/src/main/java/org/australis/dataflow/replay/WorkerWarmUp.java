package org.australis.dataflow.replay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.engine.plan.QueryPlan;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a worker's JVM compile the operators before a correction needs them. It runs the tasks of new queries over a {@link WarmUpSample} of
 * its own region in rounds, and discards their output, until the compilers are nearly idle. See journal/warm-worker-pool.md.
 *
 * <p>Invariants: a process warms up once per query, whatever faults or lateness follow, and no other node gets the output. It has one thread of low priority for at most half
 * of the time, and none while the worker has a job. A node with heads needs none, since its live rows have the same effect.
 */
final class WorkerWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerWarmUp.class);
    private static final long POLL_INTERVAL_NANOS = 10 * Timestamps.SECOND;
    private static final int SKIPPED_SAMPLE_COUNT = 3;
    private static final int TASKS_PER_JOB = 32;

    /** The warm-up ends after this many successive rounds with less than {@link #MAX_QUIET_COMPILATION_SHARE}. */
    private static final int QUIET_ROUND_COUNT = 3;

    /** The compilation time, as a share of the duration of a round's jobs. */
    private static final double MAX_QUIET_COMPILATION_SHARE = 0.1;

    /** Limits the total duration of one warm-up's jobs. */
    private static final long MAX_WORK_NANOS = 60 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final ReplayWorker worker;
    private final WorkerDirectory directory;
    private final WarmUpSample.Finder sampleFinder;
    private final Map<Long, DeployedQuery> queries;
    private final Set<Long> warmQueryIds = new HashSet<>();
    private boolean isActive;
    private int pollCount;
    private long denseSampleCount;

    /** {@code queries} is the host's live map. */
    WorkerWarmUp(
            Endpoint endpoint,
            ReplayWorker worker,
            WorkerDirectory directory,
            WarmUpSample.Finder sampleFinder,
            Map<Long, DeployedQuery> queries) {
        this.endpoint = endpoint;
        this.worker = worker;
        this.directory = directory;
        this.sampleFinder = sampleFinder;
        this.queries = queries;
    }

    void start() {
        if (endpoint.scheduler().getCompilationNanos() != Scheduler.NO_COMPILER) {
            endpoint.scheduler().scheduleRepeatedly(POLL_INTERVAL_NANOS, this::pollQueries);
        }
    }

    private void pollQueries() {
        if (isActive || !isColdWorker()) {
            return;
        }
        warmQueryIds.retainAll(queries.keySet());
        List<PartitionEntry> partitions = directory.listPartitions();
        // Only a split between regions leaves a backlog that commits much faster than it has arrived.
        List<PartitionEntry> candidates = partitions.stream()
                .filter(partition -> partition.id().region().equals(endpoint.region())
                        && partitions.stream().anyMatch(other -> isOtherRegion(other.id(), partition.id()))
                        && !listColdQueries(partition.id().table()).isEmpty())
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        isActive = true;
        PartitionEntry partition = candidates.get(Math.floorMod(pollCount++, candidates.size()));
        List<DeployedQuery> coldQueries = listColdQueries(partition.id().table());
        Futures.addCallbacks(
                sampleFinder.findSample(partition),
                sample -> sample.ifPresentOrElse(found -> startRun(found, coldQueries), () -> isActive = false),
                _ -> isActive = false);
    }

    private void startRun(WarmUpSample sample, List<DeployedQuery> coldQueries) {
        // The nodes with live work compile theirs first.
        if (++denseSampleCount > SKIPPED_SAMPLE_COUNT) {
            endpoint.scheduler().lowerCompilerPriority();
            new Run(sample, coldQueries).startNextJob();
        } else {
            isActive = false;
        }
    }

    private static boolean isOtherRegion(PartitionId first, PartitionId second) {
        return first.table().equals(second.table()) && !first.region().equals(second.region());
    }

    private boolean isColdWorker() {
        WorkerPool pool = directory.getPool();
        return pool.hasWorker(endpoint.name()) && !pool.headNodes().contains(endpoint.name());
    }

    private List<DeployedQuery> listColdQueries(String table) {
        return queries.values().stream()
                .filter(query -> query.isRunning()
                        && !warmQueryIds.contains(query.getEntry().id())
                        && query.getEntry().plan().scans().stream()
                                .anyMatch(scan -> scan.table().equals(table)))
                .sorted(Comparator.comparingLong(query -> query.getEntry().id()))
                .toList();
    }

    /** Returns a task for each stage that jobs can replay. */
    private static List<ReplayTask> createTasks(DeployedQuery query, Span span) {
        List<QueryPlan.Stage> stages = query.getEntry().plan().stages();
        return IntStream.range(0, stages.size())
                .filter(index -> stages.get(index).inputs().stream().allMatch(QueryPlan.StageInput::scan))
                .mapToObj(index -> new ReplayTask(
                        query.getEntry().id(),
                        stages.get(index).inputs().stream()
                                .map(scan -> new ReplayTask.Scan(
                                        scan.index(),
                                        query.getTable(scan.index()).membershipVersion(),
                                        span.from()))
                                .toList(),
                        ReplayTask.includesStage(stages.get(index)) ? new ReplayTask.Stage(index, span.from()) : null,
                        span.from(),
                        span.to()))
                .toList();
    }

    /** The rounds of one warm-up. */
    private final class Run {
        private final WarmUpSample sample;
        private final List<DeployedQuery> coldQueries;
        private final ArrayDeque<DeployedQuery> remainingQueries;
        private final long startCompilationNanos = endpoint.scheduler().getCompilationNanos();
        private long roundCompilationNanos = startCompilationNanos;
        private long workNanos;
        private long roundStartWorkNanos;
        private int roundCount;
        private int quietRoundCount;

        Run(WarmUpSample sample, List<DeployedQuery> coldQueries) {
            this.sample = sample;
            this.coldQueries = coldQueries;
            remainingQueries = new ArrayDeque<>(coldQueries);
        }

        void startNextJob() {
            if (remainingQueries.isEmpty()) {
                endRound();
            }
            if (quietRoundCount >= QUIET_ROUND_COUNT || workNanos >= MAX_WORK_NANOS) {
                finishRun();
                return;
            }
            List<ReplayTask> tasks = new ArrayList<>();
            while (tasks.size() < TASKS_PER_JOB && !remainingQueries.isEmpty()) {
                DeployedQuery query = remainingQueries.remove();
                if (query.isRunning() && queries.containsKey(query.getEntry().id())) {
                    tasks.addAll(createTasks(query, sample.span()));
                }
            }
            tasks.removeIf(task -> !worker.canRunTask(task));
            if (tasks.isEmpty()) {
                endpoint.scheduler().execute(this::startNextJob);
            } else if (!isColdWorker() || !worker.tryStartWarmUp(tasks, sample.partition(), new Discarder(this))) {
                isActive = false;
            }
        }

        /** An incomplete job was ended for that of an owner, or has lost its sample. A later poll starts again. */
        void endJob(long durationNanos, boolean isComplete) {
            workNanos += durationNanos;
            if (isComplete || workNanos >= MAX_WORK_NANOS) {
                endpoint.scheduler().schedule(durationNanos, this::startNextJob);
            } else {
                isActive = false;
            }
        }

        private void endRound() {
            long compilationNanos = endpoint.scheduler().getCompilationNanos();
            boolean isQuiet = compilationNanos - roundCompilationNanos
                            <= MAX_QUIET_COMPILATION_SHARE * (workNanos - roundStartWorkNanos)
                    || workNanos == roundStartWorkNanos;
            quietRoundCount = isQuiet ? quietRoundCount + 1 : 0;
            roundCount++;
            LOG.debug(
                    "Round {} of the warm-up took {} ms, with {} ms of compilation",
                    roundCount,
                    (workNanos - roundStartWorkNanos) / Timestamps.MILLISECOND,
                    (compilationNanos - roundCompilationNanos) / Timestamps.MILLISECOND);
            roundCompilationNanos = compilationNanos;
            roundStartWorkNanos = workNanos;
            remainingQueries.addAll(coldQueries);
        }

        private void finishRun() {
            LOG.info(
                    "Warmed up {} queries for replay jobs in {} rounds, with {} ms of jobs and {} ms of compilation",
                    coldQueries.size(),
                    roundCount,
                    workNanos / Timestamps.MILLISECOND,
                    (endpoint.scheduler().getCompilationNanos() - startCompilationNanos) / Timestamps.MILLISECOND);
            coldQueries.forEach(query -> warmQueryIds.add(query.getEntry().id()));
            isActive = false;
        }
    }

    /** Encodes the messages of one job, as a session would. */
    private final class Discarder implements JobClient {
        private final long startNanos = endpoint.monotonicNanos();
        private @Nullable Run run;

        Discarder(Run run) {
            this.run = run;
        }

        @Override
        public String getName() {
            return "the warm-up";
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void sendMessage(JobMessage message) {
            message.write(WireWriter.createChunked(0));
        }

        @Override
        public void onCompletion() {
            reportEnd(true);
        }

        @Override
        public void close() {
            reportEnd(false);
        }

        private void reportEnd(boolean isComplete) {
            Run endedRun = run;
            run = null;
            if (endedRun != null) {
                endedRun.endJob(endpoint.monotonicNanos() - startNanos, isComplete);
            }
        }
    }
}

package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.HeapBudget;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.dataflow.step.WakeupTimer;
import org.australis.dataflow.step.WorkMeter;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;

/** Accepts the jobs of any node, as far as this node's memory allows. */
final class ReplayWorker {
    private final Endpoint endpoint;
    private final CommittedInput input;
    private final WorkMeter meter;
    private final JobPrograms programs;
    private final WakeupTimer idleTimer;
    private final List<RunningJob> jobs = new ArrayList<>();
    private @Nullable RunningJob warmUpJob;

    /** {@code queries} is the host's live map. */
    ReplayWorker(Endpoint endpoint, CommittedInput input, WorkMeter meter, Map<Long, DeployedQuery> queries) {
        this.endpoint = endpoint;
        this.input = input;
        this.meter = meter;
        programs = new JobPrograms(queries);
        idleTimer = new WakeupTimer(endpoint.environment(), this::releaseIdlePrograms);
    }

    void start() {
        endpoint.messenger().listen(Service.REPLAY, _ -> new JobHandler());
    }

    boolean canRunTask(ReplayTask task) {
        return programs.canRunTask(task);
    }

    /** Runs {@code tasks} over the rows of {@code partition} alone, on one thread, unless or until an owner needs this worker. */
    boolean tryStartWarmUp(List<ReplayTask> tasks, PartitionId partition, JobClient client) {
        endWarmUp();
        jobs.removeIf(RunningJob::isClosed);
        if (!jobs.isEmpty()) {
            return false;
        }
        warmUpJob = new RunningJob(
                endpoint,
                input,
                meter,
                programs,
                client,
                new JobMessage.Start(tasks, 0, false),
                new JobInput(partition::equals),
                () -> 1,
                WorkMeter.Purpose.WARM_UP);
        warmUpJob.setByteLimit(Long.MAX_VALUE);
        restartIdleTimer();
        return true;
    }

    private void endWarmUp() {
        if (warmUpJob != null) {
            warmUpJob.close();
            warmUpJob = null;
        }
    }

    /** Threads of one job wait for each other at every step, so the cores go to different jobs first. */
    private int computeThreadLimit() {
        long computingCount = jobs.stream().filter(RunningJob::isComputing).count();
        return (int) Math.max(1, RunningJob.findMaxThreadCount(endpoint) / Math.max(1, computingCount));
    }

    private boolean canRunJob(JobMessage.Start start) {
        jobs.removeIf(RunningJob::isClosed);
        long reservedBytes = jobs.stream().mapToLong(RunningJob::estimateBytes).sum();
        return start.tasks().stream().allMatch(programs::canRunTask)
                && (start.isRequired()
                        || jobs.isEmpty()
                        || reservedBytes + start.expectedBytes()
                                <= Math.min(
                                        endpoint.capacities().heapBytes() * 3 / 8,
                                        endpoint.heap().computeLimitBytes(HeapBudget.Holder.REPLAY_JOBS)));
    }

    private void releaseIdlePrograms() {
        jobs.removeIf(RunningJob::isClosed);
        if (jobs.isEmpty() && (warmUpJob == null || warmUpJob.isComplete() || warmUpJob.isClosed())) {
            endWarmUp();
            programs.clearFactories();
        } else {
            restartIdleTimer();
        }
    }

    private void restartIdleTimer() {
        idleTimer.cancel();
        idleTimer.requestWakeup(
                endpoint.monotonicNanos() + 2 * endpoint.timeouts().sessionTimeoutNanos());
    }

    private final class JobHandler implements SessionHandler {
        private @Nullable RunningJob job;

        @Override
        public void onMessage(Session session, WireReader message) {
            switch (JobMessage.read(message)) {
                case JobMessage.Start start
                when job == null && canRunJob(start) -> {
                    endWarmUp();
                    job = new RunningJob(
                            endpoint,
                            input,
                            meter,
                            programs,
                            new JobClient.Remote(session),
                            start,
                            new JobInput(_ -> true),
                            ReplayWorker.this::computeThreadLimit,
                            WorkMeter.Purpose.RECOMPUTATION);
                    restartIdleTimer();
                    jobs.add(job);
                }
                case JobMessage.Start _ -> session.send(new JobMessage.Refusal()::write);
                case JobMessage.Credit credit when job != null -> job.setByteLimit(credit.byteLimit());
                case null, default -> {}
            }
        }

        @Override
        public void onWritable(Session session) {
            if (job != null) {
                job.resumeJob();
            }
        }

        @Override
        public void onClose(Session session) {
            if (job != null) {
                job.close();
                jobs.remove(job);
            }
        }
    }
}

package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.HashMap;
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

/** Accepts the jobs of any node, as far as this node's memory allows. Those with the same share key that arrive together read the input once. */
final class ReplayWorker {
    private final Endpoint endpoint;
    private final JobPrograms programs;
    private final RunningJob.Resources resources;
    private final WakeupTimer idleTimer;
    private final List<RunningJob> jobs = new ArrayList<>();
    private final Map<Long, RunningJob> collectingJobsByKey = new HashMap<>();
    private @Nullable RunningJob warmUpJob;

    /** {@code queries} is the host's live map. */
    ReplayWorker(Endpoint endpoint, CommittedInput input, WorkMeter meter, Map<Long, DeployedQuery> queries) {
        this.endpoint = endpoint;
        programs = new JobPrograms(queries);
        resources = new RunningJob.Resources(endpoint, input, meter, programs, this::computeThreadLimit);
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
        JobPart part = new JobPart(client, new JobMessage.Start(tasks, 0, false, JobMessage.Start.NOT_SHARED));
        part.setByteLimit(Long.MAX_VALUE);
        warmUpJob = new RunningJob(resources, new JobInput(partition::equals), WorkMeter.Purpose.WARM_UP);
        warmUpJob.addPart(part);
        warmUpJob.startTasks();
        restartIdleTimer();
        return true;
    }

    private void endWarmUp() {
        if (warmUpJob != null) {
            warmUpJob.close();
            warmUpJob = null;
        }
    }

    /** Threads of one job wait for each other at every step, so the cores go to different jobs first. The warm-up is not among them. */
    private int computeThreadLimit() {
        long computingCount = jobs.stream().filter(RunningJob::isComputing).count();
        return computingCount == 0 ? 1 : (int) Math.max(1, RunningJob.findMaxThreadCount(endpoint) / computingCount);
    }

    /** Returns the job that runs {@code part}, or null if this node refuses it. */
    private @Nullable RunningJob tryAcceptPart(JobPart part, JobMessage.Start start) {
        jobs.removeIf(RunningJob::isClosed);
        collectingJobsByKey.values().removeIf(job -> !job.isCollecting());
        RunningJob job = collectingJobsByKey.get(start.shareKey());
        long addedBytes = start.expectedBytes() + (job == null ? RunningJob.estimateInputBytes(endpoint) : 0);
        if (!start.tasks().stream().allMatch(programs::canRunTask) || !(start.isRequired() || hasMemory(addedBytes))) {
            return null;
        }
        endWarmUp();
        restartIdleTimer();
        if (job != null) {
            job.addPart(part);
            return job;
        }
        job = new RunningJob(resources, new JobInput(_ -> true), WorkMeter.Purpose.RECOMPUTATION);
        job.addPart(part);
        jobs.add(job);
        if (start.shareKey() == JobMessage.Start.NOT_SHARED) {
            job.startTasks();
        } else {
            collectingJobsByKey.put(start.shareKey(), job);
            // The farthest owner may first have to connect.
            endpoint.scheduler().schedule(2 * endpoint.timeouts().retryIntervalNanos(), job::startTasks);
        }
        return job;
    }

    private boolean hasMemory(long addedBytes) {
        return jobs.isEmpty()
                || jobs.stream().mapToLong(RunningJob::estimateBytes).sum() + addedBytes
                        <= Math.min(
                                endpoint.capacities().heapBytes() * 3 / 8,
                                endpoint.heap().computeLimitBytes(HeapBudget.Holder.REPLAY_JOBS));
    }

    private void releaseIdlePrograms() {
        jobs.removeIf(RunningJob::isClosed);
        if (jobs.isEmpty() && (warmUpJob == null || !warmUpJob.hasTasks())) {
            endWarmUp();
            collectingJobsByKey.clear();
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
        private @Nullable JobPart part;

        /** Null if {@link #part} was refused. */
        private @Nullable RunningJob job;

        @Override
        public void onMessage(Session session, WireReader message) {
            switch (JobMessage.read(message)) {
                case JobMessage.Start start
                when part == null -> {
                    part = new JobPart(new JobClient.Remote(session), start);
                    job = tryAcceptPart(part, start);
                    if (job == null) {
                        part.refusePart();
                    }
                }
                case JobMessage.Start _ -> throw message.createError("the session already has a job");
                case JobMessage.Credit credit
                when part != null -> {
                    part.setByteLimit(credit.byteLimit());
                    resumeJob();
                }
                case null, default -> {}
            }
        }

        @Override
        public void onWritable(Session session) {
            resumeJob();
        }

        @Override
        public void onClose(Session session) {
            if (part != null) {
                part.close();
                resumeJob();
            }
        }

        private void resumeJob() {
            if (job != null && !job.isClosed()) {
                job.resumeJob();
            }
        }
    }
}

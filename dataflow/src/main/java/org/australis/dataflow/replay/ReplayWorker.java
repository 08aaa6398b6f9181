package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
        if (jobs.isEmpty()) {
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
                    job = new RunningJob(endpoint, input, meter, programs, session, start);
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

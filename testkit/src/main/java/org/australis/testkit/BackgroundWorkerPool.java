package org.australis.testkit;

import java.util.ArrayDeque;
import java.util.Queue;

/** The low-priority threads of {@code BackgroundWorkers}. */
final class BackgroundWorkerPool {
    private static final int MAX_THREAD_COUNT = 6;

    private record Job(long cpuNanos, Runnable callback) {}

    private final EventQueue events;
    private final SimulatedHost host;
    private final Queue<Job> waitingJobs = new ArrayDeque<>();
    private int idleThreadCount;

    BackgroundWorkerPool(EventQueue events, SimulatedHost host) {
        this.events = events;
        this.host = host;
        idleThreadCount = Math.clamp(host.getCoreCount() - 1, 1, MAX_THREAD_COUNT);
    }

    void submitJob(long cpuNanos, Runnable callback) {
        waitingJobs.add(new Job(cpuNanos, callback));
        startJob();
    }

    void cancelWaitingJobs() {
        waitingJobs.clear();
    }

    private void startJob() {
        if (idleThreadCount == 0 || waitingJobs.isEmpty()) {
            return;
        }
        idleThreadCount--;
        Job job = waitingJobs.remove();
        host.runJob(job.cpuNanos(), true, () -> {
            job.callback().run();
            events.add(0, () -> {
                idleThreadCount++;
                startJob();
            });
        });
    }
}

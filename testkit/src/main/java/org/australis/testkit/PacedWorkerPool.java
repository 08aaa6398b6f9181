package org.australis.testkit;

import java.util.ArrayDeque;
import java.util.Queue;

/** The low-priority threads of {@code BackgroundWorkers}. Each pauses after it has waited for a core. */
final class PacedWorkerPool {
    private static final int MAX_THREAD_COUNT = 6;

    private record Job(long cpuNanos, Runnable callback) {}

    private final EventQueue events;
    private final SimulatedHost host;
    private final Queue<SimulatedPacer> idleThreads = new ArrayDeque<>();
    private final Queue<Job> waitingJobs = new ArrayDeque<>();

    PacedWorkerPool(EventQueue events, SimulatedHost host) {
        this.events = events;
        this.host = host;
        for (int count = Math.clamp(host.getCoreCount() - 1, 1, MAX_THREAD_COUNT); count > 0; count--) {
            idleThreads.add(new SimulatedPacer());
        }
    }

    void submitJob(long cpuNanos, Runnable callback) {
        waitingJobs.add(new Job(cpuNanos, callback));
        startJob();
    }

    void cancelWaitingJobs() {
        waitingJobs.clear();
    }

    private void startJob() {
        if (idleThreads.isEmpty() || waitingJobs.isEmpty()) {
            return;
        }
        SimulatedPacer thread = idleThreads.remove();
        Job job = waitingJobs.remove();
        long startTime = events.getTime();
        host.runJob(job.cpuNanos(), true, () -> {
            job.callback().run();
            events.add(thread.recordWork(events.getTime() - startTime, job.cpuNanos()), () -> {
                idleThreads.add(thread);
                startJob();
            });
        });
    }
}

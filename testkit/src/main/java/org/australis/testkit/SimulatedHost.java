package org.australis.testkit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cores that the threads of several processes share, and the cost of their work. A thread uses at most one core. Runnable
 * threads of one priority advance at equal rates, and no core is idle while a thread waits.
 */
public final class SimulatedHost {
    /** The weight of a background worker, with nice 6, relative to one with nice 0, in Linux. */
    private static final double BACKGROUND_WEIGHT = 272.0 / 1024;

    private static final class Job {
        private final boolean isBackground;
        private final Runnable callback;
        private double remainingNanos;
        private double rate;

        Job(long cpuNanos, boolean isBackground, Runnable callback) {
            this.remainingNanos = (double) cpuNanos;
            this.isBackground = isBackground;
            this.callback = callback;
        }
    }

    private final EventQueue events;
    private int coreCount;
    private final List<Job> jobs = new ArrayList<>();
    private EventQueue.@Nullable Event completionEvent;
    private long updateTime;
    private CostScales scales = CostScales.UNSCALED;
    private double slowdown = 1;

    SimulatedHost(EventQueue events, int coreCount) {
        this.events = events;
        setCoreCount(coreCount);
    }

    public int getCoreCount() {
        return coreCount;
    }

    /** Also affects running work. */
    public void setCoreCount(int newCoreCount) {
        if (newCoreCount < 1) {
            throw new IllegalArgumentException("coreCount must be at least 1, but is " + newCoreCount);
        }
        advanceJobs();
        coreCount = newCoreCount;
        scheduleCompletion();
    }

    public CostScales getScales() {
        return scales;
    }

    /** Affects future work. */
    public void setScales(CostScales scales) {
        this.scales = scales;
    }

    /** Divides the speed of every core by {@code factor}, also for running work. The charged time is unaffected. */
    public void setSlowdown(double factor) {
        advanceJobs();
        slowdown = factor;
        scheduleCompletion();
    }

    /** Runs {@code callback} in a later event, once a thread has received {@code cpuNanos}. */
    void runJob(long cpuNanos, boolean isBackground, Runnable callback) {
        advanceJobs();
        jobs.add(new Job(cpuNanos, isBackground, callback));
        scheduleCompletion();
    }

    private void advanceJobs() {
        long elapsedNanos = events.getTime() - updateTime;
        updateTime = events.getTime();
        for (Job job : jobs) {
            job.remainingNanos -= job.rate * elapsedNanos;
        }
    }

    private void scheduleCompletion() {
        if (completionEvent != null) {
            completionEvent.cancel();
        }
        int backgroundCount = 0;
        for (Job job : jobs) {
            backgroundCount += job.isBackground ? 1 : 0;
        }
        int foregroundCount = jobs.size() - backgroundCount;
        double foregroundShare = Math.min(1, coreCount / (foregroundCount + BACKGROUND_WEIGHT * backgroundCount));
        double backgroundShare =
                Math.min(1, (coreCount - foregroundShare * foregroundCount) / Math.max(1, backgroundCount));
        Job firstJob = null;
        for (Job job : jobs) {
            job.rate = (job.isBackground ? backgroundShare : foregroundShare) / slowdown;
            if (firstJob == null || job.remainingNanos / job.rate < firstJob.remainingNanos / firstJob.rate) {
                firstJob = job;
            }
        }
        if (firstJob != null) {
            Job job = firstJob;
            completionEvent = events.add(Math.round(job.remainingNanos / job.rate), () -> completeJob(job));
        }
    }

    private void completeJob(Job job) {
        advanceJobs();
        jobs.remove(job);
        scheduleCompletion();
        job.callback.run();
    }
}

package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.australis.core.time.Span;
import org.australis.dataflow.step.WakeupTimer;
import org.australis.transport.Endpoint;

/**
 * Divides the backlog of a node's readers into jobs. A job has the earliest span that no other computes, for all readers that need
 * it, so readers that have drifted apart meet again. The rest of a lost job becomes a new one. Only the event loop may call it.
 */
final class ReplayScheduler implements OwnedJob.Listener {
    /** The most jobs that run or have unconsumed output, apart from one that a waiting reader requires. */
    private static final int MAX_JOB_COUNT = 8;

    private final Endpoint endpoint;
    private final WorkerDirectory workers;
    private final JobSizer sizer;
    private final WakeupTimer timer;
    private final List<ReplayReader> readers = new ArrayList<>();
    private final List<OwnedJob> jobs = new ArrayList<>();

    /** No job starts before this time, so that readers which open or get new input in one tick share it. */
    private long nextStartNanos = Long.MAX_VALUE;

    /** Until this time, a waiting reader does not risk the timeout of a further worker. */
    private long localExpiryNanos = Long.MIN_VALUE;

    ReplayScheduler(Endpoint endpoint, WorkerDirectory workers, long minJobDuration) {
        this.endpoint = endpoint;
        this.workers = workers;
        sizer = new JobSizer(endpoint.environment(), minJobDuration);
        timer = new WakeupTimer(endpoint.environment(), this::updateJobs);
    }

    ReplayReader openReader(ReplayReader.Consumer consumer, long from) {
        readers.add(new ReplayReader(this, endpoint.environment().clock(), consumer, from));
        return readers.getLast();
    }

    void removeReader(ReplayReader reader) {
        readers.remove(reader);
        scheduleUpdate();
    }

    boolean isUnused() {
        return readers.isEmpty() && jobs.isEmpty();
    }

    void scheduleUpdate() {
        timer.requestWakeup(endpoint.monotonicNanos());
    }

    @Override
    public void onOutput() {
        scheduleUpdate();
    }

    @Override
    public void onEnd(OwnedJob job, OwnedJob.Outcome outcome) {
        switch (outcome) {
            case FINISHED -> sizer.recordJob(job);
            case REFUSED ->
                workers.suspendWorker(job.getWorker(), 2 * endpoint.timeouts().retryIntervalNanos());
            case LOST -> {
                workers.suspendWorker(job.getWorker(), 10 * endpoint.timeouts().sessionTimeoutNanos());
                localExpiryNanos =
                        endpoint.monotonicNanos() + endpoint.timeouts().retryIntervalNanos();
            }
        }
        scheduleUpdate();
    }

    private void updateJobs() {
        long now = endpoint.monotonicNanos();
        List.copyOf(readers).forEach(ReplayReader::completeRead);
        Map<Boolean, List<ReplayReader>> readersByIdleness = readers.stream()
                .collect(Collectors.partitioningBy(reader ->
                        reader.isIdleSince(now - 2 * endpoint.timeouts().sessionTimeoutNanos())));
        readersByIdleness.getOrDefault(true, List.of()).forEach(ReplayReader::discardAssignments);
        for (OwnedJob job : jobs) {
            if (job.isRunning() && sizer.isTooLong(job)) {
                job.endSession(OwnedJob.Outcome.FINISHED);
            } else if (job.isRunning()) {
                job.updateSession();
            }
        }
        jobs.removeIf(OwnedJob::isConsumed);
        startJobs(readersByIdleness.getOrDefault(false, List.of()), now);
        if (!isUnused()) {
            timer.requestWakeup(
                    Math.min(nextStartNanos, now + endpoint.timeouts().retryIntervalNanos()));
        }
    }

    private void startJobs(List<ReplayReader> activeReaders, long nowNanos) {
        if (nowNanos >= nextStartNanos) {
            nextStartNanos = Long.MAX_VALUE;
            boolean hasStartedJob = true;
            while (hasStartedJob) {
                hasStartedJob = tryStartJob(activeReaders);
            }
        } else if (nextStartNanos == Long.MAX_VALUE && !activeReaders.isEmpty()) {
            nextStartNanos = nowNanos + endpoint.timeouts().heartbeatIntervalNanos() / 2;
        }
    }

    private boolean tryStartJob(List<ReplayReader> activeReaders) {
        Map<ReplayReader, Span> gaps = new LinkedHashMap<>();
        activeReaders.forEach(reader -> gaps.compute(reader, (_, _) -> reader.findFirstGap()));
        Predicate<ReplayReader> isBlocked =
                reader -> Objects.requireNonNull(gaps.get(reader)).from() == reader.getCursor();
        // A gap that still grows with the commits waits until it fills a job, or until its reader has reached it.
        ReplayReader first = gaps.entrySet().stream()
                .filter(gap -> isBlocked.test(gap.getKey())
                        || gap.getValue().to() < gap.getKey().findLimit()
                        || gap.getValue().to()
                                >= sizer.findJobEnd(gap.getValue().from()))
                .min(Comparator.<Map.Entry<ReplayReader, Span>, Boolean>comparing(gap -> !isBlocked.test(gap.getKey()))
                        .thenComparingLong(gap -> gap.getValue().from()))
                .map(Map.Entry::getKey)
                .orElse(null);
        if (first == null || !tryReserveJob(isBlocked.test(first))) {
            return false;
        }
        List<OwnedJob> runningJobs = jobs.stream().filter(OwnedJob::isRunning).toList();
        String worker =
                workers.findWorker(runningJobs.stream().map(OwnedJob::getWorker).toList());
        boolean isRequired = isBlocked.test(first)
                && (worker == null || endpoint.monotonicNanos() < localExpiryNanos)
                && runningJobs.stream().noneMatch(OwnedJob::isRequired);
        if (worker == null && !isRequired) {
            return false;
        }
        long end = sizer.findJobEnd(Objects.requireNonNull(gaps.get(first)).from());
        List<Assignment> assignments = gaps.entrySet().stream()
                .filter(gap -> sizer.findJobEnd(gap.getValue().from()) == end)
                .map(gap -> gap.getKey()
                        .addAssignment(
                                gap.getValue().from(),
                                Math.min(end, gap.getValue().to())))
                .toList();
        List<ReplayTask> tasks = assignments.stream()
                .map(assignment -> assignment.getReader().createTask(assignment))
                .toList();
        jobs.add(new OwnedJob(
                endpoint,
                isRequired || worker == null ? endpoint.name() : worker,
                assignments,
                new JobMessage.Start(tasks, sizer.getExpectedBytes(), isRequired),
                this));
        return true;
    }

    /** Returns whether a further job may start. For a blocked reader, it discards the newest job that no reader has reached. */
    private boolean tryReserveJob(boolean isReaderBlocked) {
        if (isReaderBlocked && jobs.size() > MAX_JOB_COUNT) {
            jobs.reversed().stream()
                    .filter(job -> !job.isNextFor(_ -> true))
                    .findFirst()
                    .ifPresent(OwnedJob::discardOutput);
            jobs.removeIf(OwnedJob::isConsumed);
        }
        return jobs.size() < MAX_JOB_COUNT + (isReaderBlocked ? 1 : 0);
    }
}

package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.WakeupTimer;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Divides the backlog of a node's readers into jobs. A job has the earliest span that no other computes, for all readers that need
 * it, so readers that have drifted apart meet again. The rest of a lost job becomes a new one. Only the event loop may call it.
 */
final class ReplayScheduler implements OwnedJob.Listener {
    /** The most running jobs, apart from one for a blocked reader. */
    private static final int MAX_JOB_COUNT = 24;

    /** Each job reads its lookback again, so they grow as far as the backlog still has this many. */
    private static final int MIN_JOBS_PER_BACKLOG = 8;

    /** The limit instead while jobs are shared. An owner that waits for one of its jobs to end misses the reads of the others. */
    private static final int MAX_SHARED_JOB_COUNT = 64;

    /** With a shorter backlog, waiting for other owners takes longer than reading the input for each. */
    private static final long MIN_SHARED_BACKLOG = 9 * ReplayService.BASE_JOB_DURATION;

    /** The correction ends with the jobs of this last part of the backlog, so they do not wait. */
    private static final long UNSHARED_TAIL = 2 * ReplayService.BASE_JOB_DURATION;

    /** A job that is this many times slower than another is moved to a less busy worker. */
    private static final int STRAGGLER_FACTOR = 4;

    /** The same for a job that a lane waits for while the results of later ones are ready. */
    private static final double OVERTAKEN_FACTOR = 2;

    private final Endpoint endpoint;
    private final WorkerDirectory workers;
    private final JobSizer sizer;
    private final ResultBudget budget;
    private final WakeupTimer timer;
    private final List<ReplayReader> readers = new ArrayList<>();
    private final List<OwnedJob> jobs = new ArrayList<>();

    /** Whether the backlog has been long enough to share its jobs. A scheduler ends with its backlog. */
    private boolean hasLongBacklog;

    /** Whether the jobs that start now fill {@link JobCell}s. */
    private boolean isSharing;

    /** No job starts before this time, so that readers which open or get new input in one tick share it. */
    private long nextStartNanos = Long.MAX_VALUE;

    /** Until this time, a waiting reader does not risk the timeout of a further worker. */
    private long localExpiryNanos = Long.MIN_VALUE;

    /** The unit cost of the last complete job, or 0. It justifies one move, so a cluster that slows as a whole loses no work. */
    private double referenceCost;

    ReplayScheduler(Endpoint endpoint, WorkerDirectory workers, long baseJobDuration) {
        this.endpoint = endpoint;
        this.workers = workers;
        sizer = new JobSizer(endpoint.environment(), baseJobDuration);
        budget = new ResultBudget(endpoint.heap());
        timer = new WakeupTimer(endpoint.environment(), this::updateJobs);
    }

    ReplayReader openReader(ReplayReader.Consumer consumer, long from) {
        readers.add(new ReplayReader(this, endpoint.environment(), consumer, from));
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
    public void onChange() {
        scheduleUpdate();
    }

    @Override
    public void onEnd(OwnedJob job, OwnedJob.Outcome outcome) {
        switch (outcome) {
            case FINISHED -> {
                sizer.recordJob(job);
                referenceCost = job.isComplete() ? job.computeUnitCost() : referenceCost;
            }
            case REFUSED -> workers.recordRefusal(job.getWorker());
            case LOST -> {
                workers.recordFailure(job.getWorker());
                localExpiryNanos =
                        endpoint.monotonicNanos() + endpoint.timeouts().retryIntervalNanos();
            }
        }
        scheduleUpdate();
    }

    private void updateJobs() {
        long now = endpoint.monotonicNanos();
        List.copyOf(readers).forEach(ReplayReader::completeRead);
        List.copyOf(readers).forEach(ReplayReader::reportFailure);
        Predicate<ReplayReader> isIdle =
                reader -> reader.isIdleSince(now - 2 * endpoint.timeouts().sessionTimeoutNanos());
        if (readers.stream()
                        .anyMatch(reader ->
                                reader.lacksJobSince(now - endpoint.timeouts().sessionTimeoutNanos()))
                && (budget.isExhausted(jobs) || listRunningJobs().stream().anyMatch(OwnedJob::lacksCredit))) {
            readers.stream().filter(isIdle).forEach(ReplayReader::suspendReader);
        }
        for (OwnedJob job : jobs) {
            if (job.isRunning() && sizer.isTooLong(job)) {
                job.endSession(OwnedJob.Outcome.FINISHED);
            } else if (job.isRunning() && isStraggler(job)) {
                referenceCost = 0;
                workers.recordFailure(job.getWorker());
                job.endSession(OwnedJob.Outcome.FINISHED);
            } else if (job.isRunning() && isOvertaken(job)) {
                workers.recordFailure(job.getWorker());
                listRunningJobs().stream()
                        .filter(other -> other.getWorker().equals(job.getWorker()))
                        .forEach(other -> other.endSession(OwnedJob.Outcome.FINISHED));
            }
        }
        budget.grantCredit(jobs);
        jobs.removeIf(OwnedJob::isConsumed);
        startJobs(now);
        if (!isUnused()) {
            timer.requestWakeup(
                    Math.min(nextStartNanos, now + endpoint.timeouts().retryIntervalNanos()));
        }
    }

    private boolean isStraggler(OwnedJob job) {
        return referenceCost > 0 && job.computeUnitCost() > STRAGGLER_FACTOR * referenceCost && isSlowerThanInput(job);
    }

    /** A job that has sent most of its output ends sooner than a new one. */
    private boolean isOvertaken(OwnedJob job) {
        return job.getElapsedNanos() > endpoint.timeouts().sessionTimeoutNanos()
                && job.getCreditedNanos() > endpoint.timeouts().sessionTimeoutNanos() / 2
                && !job.isRequired()
                && job.findRemainingDuration() > job.findReceivedDuration() / 2
                && job.isNextFor(ReplayReader::isWaiting)
                && jobs.stream().anyMatch(other -> job.isOvertakenBy(other, OVERTAKEN_FACTOR));
    }

    private boolean isSlowerThanInput(OwnedJob job) {
        return job.getElapsedNanos()
                > job.findReceivedDuration() + 2 * endpoint.timeouts().sessionTimeoutNanos();
    }

    private void startJobs(long nowNanos) {
        if (nowNanos >= nextStartNanos) {
            nextStartNanos = Long.MAX_VALUE;
            sizer.setMinDuration(readers.stream()
                    .mapToLong(ReplayReader::findMinJobDuration)
                    .max()
                    .orElse(0));
            boolean hasStartedJob = true;
            while (hasStartedJob) {
                hasStartedJob = tryStartJob();
            }
        } else if (nextStartNanos == Long.MAX_VALUE && !readers.isEmpty()) {
            nextStartNanos = nowNanos + endpoint.timeouts().heartbeatIntervalNanos() / 2;
        }
    }

    private boolean tryStartJob() {
        Map<ReplayReader, Span> gaps = selectNextGaps();
        boolean isUrgent = hasBlockedReader(gaps);
        if (gaps.isEmpty() || !tryReserveJob(isUrgent, hasWaitingReader(gaps))) {
            return false;
        }
        List<OwnedJob> runningJobs = listRunningJobs();
        String worker = findWorker(gaps, runningJobs);
        boolean isRequired = isUrgent
                && (worker == null || endpoint.monotonicNanos() < localExpiryNanos)
                && runningJobs.stream().noneMatch(OwnedJob::isRequired);
        if (worker == null && !isRequired) {
            worker = hasWaitingReader(gaps) ? tryFreeWorker(gaps) : null;
        }
        if (worker == null && !isRequired) {
            return false;
        }
        JobCell cell = findSharedCell(gaps);
        List<Assignment> assignments = new ArrayList<>();
        gaps.forEach((reader, gap) ->
                assignments.add(reader.addAssignment(gap.from(), Math.min(sizer.findJobEnd(gap.from()), gap.to()))));
        List<ReplayTask> tasks = assignments.stream()
                .map(assignment -> assignment.getReader().createTask(assignment))
                .toList();
        jobs.add(new OwnedJob(
                endpoint,
                isRequired || worker == null ? endpoint.name() : worker,
                assignments,
                new JobMessage.Start(
                        tasks,
                        sizer.getExpectedBytes(),
                        isRequired,
                        cell == null || isRequired ? JobMessage.Start.NOT_SHARED : cell.computeShareKey()),
                this));
        return true;
    }

    private @Nullable String findWorker(Map<ReplayReader, Span> gaps, List<OwnedJob> runningJobs) {
        List<String> busyNodes = runningJobs.stream().map(OwnedJob::getWorker).toList();
        // A job has at most one thread per task.
        int maxJobCount = Math.ceilDiv(RunningJob.findMaxThreadCount(endpoint), gaps.size());
        JobCell cell = findSharedCell(gaps);
        return cell == null
                ? workers.findWorker(collectInputRegions(gaps), busyNodes, maxJobCount)
                : workers.findCellWorker(cell, busyNodes, maxJobCount);
    }

    /** Returns null unless the job of {@code gaps} should wait for those of other owners. */
    private @Nullable JobCell findSharedCell(Map<ReplayReader, Span> gaps) {
        return isSharing && gaps.entrySet().stream().anyMatch(gap -> hasBacklog(gap, UNSHARED_TAIL))
                ? JobCell.findCell(
                        collectInputRegions(gaps),
                        gaps.values().iterator().next().from())
                : null;
    }

    private static boolean hasBacklog(Map.Entry<ReplayReader, Span> gap, long minDuration) {
        return gap.getKey().findBacklogEnd() > Timestamps.add(gap.getValue().from(), minDuration);
    }

    private static Set<String> collectInputRegions(Map<ReplayReader, Span> gaps) {
        return gaps.keySet().stream()
                .flatMap(reader -> reader.getInputRegions().stream())
                .collect(Collectors.toSet());
    }

    /** Ends the job of {@link #findUnawaitedJob} if its worker can then take the job of {@code gaps}, and returns that worker. */
    private @Nullable String tryFreeWorker(Map<ReplayReader, Span> gaps) {
        OwnedJob job = findUnawaitedJob();
        String worker = job == null
                ? null
                : findWorker(
                        gaps,
                        listRunningJobs().stream()
                                .filter(other -> !other.equals(job))
                                .toList());
        if (job != null && worker != null) {
            job.endSession(OwnedJob.Outcome.FINISHED);
        }
        return worker;
    }

    /** Returns the newest running job that no reader waits for, or null. */
    private @Nullable OwnedJob findUnawaitedJob() {
        return listRunningJobs().reversed().stream()
                .filter(job -> !job.isRequired() && !job.isNextFor(ReplayReader::isWaiting))
                .findFirst()
                .orElse(null);
    }

    /** Returns the first gaps of the readers that share the next job, which all begin within its span. It is empty if no job is due. */
    private Map<ReplayReader, Span> selectNextGaps() {
        boolean isBudgetExhausted = budget.isExhausted(jobs);
        Map<ReplayReader, Span> gapsByReader = new LinkedHashMap<>();
        for (ReplayReader reader : readers) {
            Span gap = reader.findFirstGap();
            if (gap != null && (!isBudgetExhausted || gap.from() == reader.getCursor())) {
                gapsByReader.put(reader, gap);
            }
        }
        sizer.setBacklog(
                gapsByReader.values().stream()
                        .mapToDouble(gap -> (double) gap.to() - (double) gap.from())
                        .max()
                        .orElse(0),
                MIN_JOBS_PER_BACKLOG);
        hasLongBacklog |= gapsByReader.entrySet().stream().anyMatch(gap -> hasBacklog(gap, MIN_SHARED_BACKLOG));
        isSharing = hasLongBacklog
                && workers.hasSeveralOwners()
                && collectInputRegions(gapsByReader).size() > 1
                && sizer.tryAlignWithCells();
        Map<Long, Map<ReplayReader, Span>> gapsByJobEnd = new TreeMap<>();
        gapsByReader.forEach((reader, gap) -> gapsByJobEnd
                .computeIfAbsent(sizer.findJobEnd(gap.from()), _ -> new LinkedHashMap<>())
                .put(reader, gap));
        return gapsByJobEnd.values().stream()
                .filter(this::isJobDue)
                .min(Comparator.<Map<ReplayReader, Span>, Boolean>comparing(gaps -> !hasWaitingReader(gaps))
                        .thenComparing(gaps -> !hasBlockedReader(gaps)))
                .orElse(Map.of());
    }

    /**
     * Each job is a pass over the log. So gaps that still grow with the commits wait until they fill a job, or until a reader has reached
     * its gap. That reader first lets the job end for which the others wait, since they will need the same span.
     */
    private boolean isJobDue(Map<ReplayReader, Span> gaps) {
        return gaps.entrySet().stream()
                        .anyMatch(gap -> gap.getValue().to()
                                >= sizer.findJobEnd(gap.getValue().from()))
                || gaps.entrySet().stream().noneMatch(gap -> gap.getKey().canGrow(gap.getValue()))
                || (hasBlockedReader(gaps)
                        && listRunningJobs().stream()
                                .noneMatch(job -> job.isNextFor(ReplayReader::isWaiting)
                                        && job.getElapsedNanos()
                                                < endpoint.timeouts().sessionTimeoutNanos()));
    }

    private static boolean hasBlockedReader(Map<ReplayReader, Span> gaps) {
        return gaps.entrySet().stream()
                .anyMatch(gap -> gap.getValue().from() == gap.getKey().getCursor());
    }

    private static boolean hasWaitingReader(Map<ReplayReader, Span> gaps) {
        return gaps.entrySet().stream()
                .anyMatch(gap -> gap.getKey().isWaiting()
                        && gap.getValue().from() == gap.getKey().getCursor());
    }

    private List<OwnedJob> listRunningJobs() {
        return jobs.stream().filter(OwnedJob::isRunning).toList();
    }

    /**
     * Returns whether a further job may start. For a waiting reader, it ends the newest job that no reader waits for. The new job cannot be
     * ended in that way, so {@link #startJobs} terminates.
     */
    private boolean tryReserveJob(boolean isReaderBlocked, boolean isReaderWaiting) {
        int maxJobCount = isSharing ? MAX_SHARED_JOB_COUNT : MAX_JOB_COUNT;
        OwnedJob job = isReaderWaiting && listRunningJobs().size() > maxJobCount ? findUnawaitedJob() : null;
        if (job != null) {
            job.endSession(OwnedJob.Outcome.FINISHED);
        }
        // While a job is much slower than its input arrived, further ones would only take its processing time.
        return isReaderBlocked
                ? listRunningJobs().size() <= maxJobCount
                : listRunningJobs().size() < maxJobCount
                        && listRunningJobs().stream().noneMatch(this::isSlowerThanInput);
    }
}

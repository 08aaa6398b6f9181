package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Futures;
import org.australis.core.io.Timeouts;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.replay.ReplayReader;
import org.australis.dataflow.replay.ReplayRole;
import org.australis.dataflow.replay.ReplayService;
import org.australis.dataflow.replay.ReplaySlice;
import org.australis.dataflow.replay.ReplayTask;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the stable lane of a head gets through a backlog: it reads the rows itself, takes the results of replay jobs, or stands
 * by for a peer. The choice affects no row of the output.
 */
final class StableReplay implements BacklogSource, ReplayReader.Consumer {
    /** Jobs also compute a run of confirmable output if the backlog before it is this many times as long. */
    private static final int BACKLOG_PER_RECOMPUTED_RUN = 16;

    private final ReplayService service;

    private final FragmentId fragment;
    private final SUnion union;
    private final LaneDriver driver;
    private final ReplayRole role;

    /** The port of the scan that each port of the stage reads. */
    private final List<Integer> scanPorts;

    private final long scanLookback;
    private final boolean areAllScansStateful;

    /** Whether jobs run the stage too, because its warm-up is a small part of a job. */
    private final boolean includesStage;

    /** A shorter backlog is not worth the round trips of a job. */
    private final long minBacklogDuration;

    private final LagDetector lag;

    private @Nullable ReplayReader reader;

    /** After a failure, the lane reads rows itself until its frontier is beyond this one and {@link #retryNanos} has passed. */
    private long failedFrontier = Timestamps.END;

    private long retryNanos = Long.MIN_VALUE;
    private long retryDelayNanos;

    /** The stage of {@code fragment} must read only scans. */
    StableReplay(
            ReplayService service,
            Timeouts timeouts,
            DeployedQuery query,
            FragmentId fragment,
            SUnion union,
            LaneDriver driver) {
        this.service = service;

        this.fragment = fragment;
        this.union = union;
        this.driver = driver;
        QueryPlan.Stage stage = query.getStage(fragment.stage());
        List<Integer> scanIndexes = getState().getProgram().listScanIndexes();
        scanPorts = stage.inputs().stream()
                .map(scan -> scanIndexes.indexOf(scan.index()))
                .toList();
        scanLookback = stage.inputs().stream()
                .mapToLong(scan -> query.getScan(scan.index()).lookback())
                .max()
                .orElse(0);
        includesStage = ReplayTask.includesStage(stage);
        areAllScansStateful = stage.inputs().stream()
                .allMatch(scan -> query.getScan(scan.index()).lookback() > 0);
        minBacklogDuration = timeouts.sessionTimeoutNanos();
        lag = new LagDetector(minBacklogDuration);
        retryDelayNanos = timeouts.retryIntervalNanos();
        role = service.getRoles()
                .addRole(fragment, () -> query.getReplicas(fragment.stage(), fragment.partition()), this::updateRole);
    }

    @Override
    public boolean isStandby() {
        return role.isStandby();
    }

    @Override
    public long getReplayFrontier() {
        return role.getReplayFrontier();
    }

    /** See {@link ReplayRole#findCopySource}. */
    @Nullable
    String findCopySource() {
        return role.findCopySource();
    }

    void recordInstallation() {
        role.recordInstallation(getNowNanos());
    }

    void endStandby() {
        role.endStandby(getNowNanos());
    }

    @Override
    public long findStepStart() {
        return includesStage ? getState().getOutputFrontier() : getState().getCursor();
    }

    @Override
    public boolean updateReader() {
        long from = findStepStart();
        if (role.isStandby() || !shouldUseJobs(from)) {
            closeReader();
        } else if (reader == null) {
            reader = service.openReader(this, from, scanLookback);
            cancelRead();
        }
        return reader != null;
    }

    @Override
    public CompletableFuture<StepInput> readSlice(long limit) {
        long from = findStepStart();
        CompletableFuture<ReplaySlice> read = Objects.requireNonNull(reader).readSlice(from, limit);
        CompletableFuture<StepInput> result = read.thenApply(slice -> {
            long to = Math.min(limit, slice.to());
            return new StepInput(
                    from, to, Map.of(), new SliceInput(slice, includesStage ? List.of() : scanPorts, from, to));
        });
        Futures.addCallbacks(result, _ -> {}, _ -> read.cancel(false));
        return result;
    }

    void close() {
        closeReader();
        service.getRoles().removeRole(fragment);
    }

    @Override
    public long getCommittedFrontier() {
        return union.getStableFrontier();
    }

    @Override
    public long findReplayLimit() {
        return Math.min(union.getStableFrontier(), findBacklogEnd());
    }

    @Override
    public long findMinJobDuration() {
        // A scan's windows usually end with a job, but a stage reads its whole lookback again.
        return scanLookback
                + (includesStage ? 10 * getState().getProgram().getStage().lookback() : 0);
    }

    @Override
    public Set<String> findInputRegions() {
        return union.getInputs().getStreams().scans().stream()
                .flatMap(scan -> scan.streams().stream())
                .map(TableEntry.Stream::region)
                .collect(Collectors.toSet());
    }

    @Override
    public void onJobProgress() {
        role.recordJobProgress();
    }

    @Override
    public ReplayTask createTask(long from, long to) {
        HeadProgram program = getState().getProgram();
        long stageStart = includesStage ? program.getStage().findWarmUpStart(from) : from;
        List<ReplayTask.Scan> scans = new ArrayList<>();
        for (int port : scanPorts) {
            int index = program.getScans().get(port).index();
            scans.add(new ReplayTask.Scan(
                    index,
                    union.getInputs().getStreams().scans().get(index).membershipVersion(),
                    program.findScanStart(port, stageStart)));
        }
        return new ReplayTask(
                fragment.queryId(),
                scans,
                includesStage ? new ReplayTask.Stage(fragment.stage(), stageStart) : null,
                from,
                to);
    }

    private boolean shouldUseJobs(long from) {
        if (reader != null) {
            return from >= reader.getCursor()
                    && (reader.isAssigned(from)
                            || (!isBlocked(from)
                                    && isBehind(from, minBacklogDuration)
                                    && from < findBacklogEnd()
                                    && isBeforeOpenWindows(from)));
        }
        long probeTime = Timestamps.add(from, minBacklogDuration);
        // The lane's own first read skips the time before the first row, which jobs would have to search.
        return from > Timestamps.MIN_ROW_TIME
                && from < union.getStableFrontier()
                && getState().getOutputFrontier() != failedFrontier
                && getNowNanos() >= retryNanos
                && hasBacklog(from, findMinInitialBacklog())
                && !isBlocked(from)
                && isBeforeOpenWindows(from)
                && !union.findCoverage(probeTime, probeTime + 1).unbuffered().isEmpty();
    }

    /**
     * Returns the shortest backlog for which the lane turns to jobs. They repeat the open windows of its scans. For a stateless scan,
     * they save it no more than fetches, and pass each row on a second time.
     */
    private long findMinInitialBacklog() {
        return includesStage || areAllScansStateful ? Math.max(minBacklogDuration, scanLookback) : 3 * LaneSet.HORIZON;
    }

    /** Returns whether the input at {@code from} is unreachable, or neither committed nor about to commit. */
    private boolean isBlocked(long from) {
        return from < union.getStableFrontier()
                ? !union.findCoverage(from, from + 1).unavailable().isEmpty()
                : driver.isStableLaneBlocked();
    }

    private boolean hasBacklog(long from, long minDuration) {
        return isBehind(from, minDuration) && findBacklogEnd() > Timestamps.add(from, minDuration);
    }

    /** Live input can also be far ahead in event time, so a current lane is behind only once its input has become backlog. */
    private boolean isBehind(long from, long minDuration) {
        // No replay gets ahead of a source that lags.
        long end = lag.isLagging()
                ? union.getStableFrontier()
                : Math.max(union.getLiveFrontier(), union.getStableFrontier());
        return end > Timestamps.add(from, minDuration)
                && (role.getState() != ReplayRole.State.CURRENT
                        || driver.findPriority(getState().getLane()).isBacklog());
    }

    /** Returns the end of the known rows, or the start of output that can be confirmed. */
    @Override
    public long findBacklogEnd() {
        long rowsEnd = scanPorts.stream()
                .mapToLong(port -> union.getInputs().getReaders().get(port).findClosedRowsEnd())
                .max()
                .orElse(Timestamps.BEGINNING);
        return Math.min(
                Math.min(rowsEnd, driver.getConfirmer().findConfirmableStart()),
                Math.max(union.getLiveFrontier(), union.getStableFrontier()));
    }

    @Override
    public void onJobFailure() {
        closeReader();
        failedFrontier = getState().getOutputFrontier();
        retryNanos = getNowNanos() + retryDelayNanos;
        retryDelayNanos = Math.min(2 * retryDelayNanos, 10 * minBacklogDuration);
    }

    private void updateRole() {
        lag.recordFrontier(union.getStableFrontier(), getNowNanos());
        long frontier = getState().getOutputFrontier();
        if (getState().isStepStarted()) {
            role.recordJobProgress();
        }
        role.applyProgress(
                new ReplayRole.Progress(
                        classifyBacklog(frontier),
                        frontier,
                        union.getStableFrontier(),
                        getState().getStateBytes()),
                getNowNanos());
        long backlogEnd = reader == null ? frontier : findBacklogEnd();
        if (backlogEnd > frontier) {
            // The jobs stop at confirmable output, and those after it start only once the lane has passed it.
            driver.getConfirmer()
                    .getConfirmable()
                    .discardShortRuns(
                            Timestamps.subtract(backlogEnd, frontier) / BACKLOG_PER_RECOMPUTED_RUN,
                            Timestamps.subtract(union.getStableFrontier(), minBacklogDuration));
        }
        // All heads of the node open their readers here at once, and so share their first job.
        if (!getState().isStepStarted()) {
            updateReader();
        }
    }

    private ReplayRole.Backlog classifyBacklog(long frontier) {
        if (!isBehind(frontier, minBacklogDuration)) {
            return ReplayRole.Backlog.NONE;
        }
        if (isBlocked(frontier)) {
            return ReplayRole.Backlog.UNCOMMITTED;
        }
        // Replicas have different files, so a peer's state would have to be copied whole.
        return hasBacklog(frontier, minBacklogDuration)
                        && !isInOpenWindows()
                        && getState().getFileBytes() == 0
                ? ReplayRole.Backlog.COMMITTED
                : ReplayRole.Backlog.CONFIRMABLE;
    }

    /** Returns whether the scans would have to read the whole backlog even after installing a current state. */
    private boolean isInOpenWindows() {
        return findOpenWindowStarts()
                .allMatch(start -> start <= getState().getLane().getCursor());
    }

    private boolean isBeforeOpenWindows(long time) {
        return findOpenWindowStarts().allMatch(start -> start > time);
    }

    /** Returns where each scan warms up for the committed frontier. A job reads from there, however short its span. */
    private LongStream findOpenWindowStarts() {
        return scanPorts.stream()
                .mapToLong(port -> getState().getProgram().findScanStart(port, union.getStableFrontier()));
    }

    /** Ends a step that waits for input from the lane's previous source. */
    private void cancelRead() {
        if (getState().getLane().getState() == Lane.State.FETCHING) {
            getState().endStep();
            union.onChange();
        }
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
            cancelRead();
        }
    }

    private LaneState getState() {
        return driver.getStates().getStableState();
    }

    private long getNowNanos() {
        return service.getRoles().getObserverNanos();
    }
}

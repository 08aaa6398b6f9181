package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.australis.core.io.Futures;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.dataflow.input.committed.CommittedReader;
import org.australis.dataflow.step.WorkMeter;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's end of one pass over the input, for the {@link JobPart}s of one or several owners. It reads the input in steps, and runs each
 * step for all tasks on threads of low priority. It pauses while too much of its output waits for credit.
 *
 * <p>Invariants: a task's output does not depend on the other tasks, which share only the immutable rows of a step. A part whose owner gives
 * no credit delays the others by at most two calls of {@link #checkProgress}.
 */
final class RunningJob {
    private static final Logger LOG = LoggerFactory.getLogger(RunningJob.class);

    /** A step gets a further thread for each this many times {@code Capacities.stepRowCount} rows of all tasks together. */
    private static final int STEPS_PER_THREAD = 16;

    private static final long HEAP_BYTES_PER_THREAD = 48 << 20;

    /** The expected size of the buffered input, in multiples of {@code Capacities.creditBytes}. */
    private static final int INPUT_CREDIT_COUNT = 16;

    /** What all jobs of a worker use. {@code threadLimit} returns the most threads for a job's next step. */
    record Resources(
            Endpoint endpoint, CommittedInput input, WorkMeter meter, JobPrograms programs, IntSupplier threadLimit) {}

    private enum State {
        COLLECTING,
        STARTING,
        PAUSED,
        READING,
        COMPUTING,
        CLOSED
    }

    private final Endpoint endpoint;
    private final Resources resources;
    private final JobInput input;
    private final WorkMeter.Purpose purpose;
    private final List<JobPart> parts = new ArrayList<>();
    private final Scheduler.Timer timer;
    private final HeapBudget.Account account;
    private final Map<State, Long> durationsByState = new EnumMap<>(State.class);
    private State state = State.COLLECTING;

    /** Null before the first {@code PAUSED}, and after the last step. */
    private @Nullable CommittedReader reader;

    /** Whether no step has ended since the last call of {@link #checkProgress}. */
    private boolean isSliceDue = true;

    private long peakInputBytes;
    private long inputRowCount;
    private long stepCount;
    private long stateStartNanos;

    RunningJob(Resources resources, JobInput input, WorkMeter.Purpose purpose) {
        endpoint = resources.endpoint();
        this.resources = resources;
        this.input = input;
        this.purpose = purpose;
        stateStartNanos = endpoint.monotonicNanos();
        account = endpoint.heap().openAccount(HeapBudget.Holder.REPLAY_JOBS);
        timer = endpoint.scheduler()
                .scheduleRepeatedly(endpoint.timeouts().sessionTimeoutNanos() / 4, this::checkProgress);
    }

    static int findMaxThreadCount(Endpoint endpoint) {
        return Math.clamp(
                endpoint.capacities().heapBytes() / HEAP_BYTES_PER_THREAD,
                1,
                endpoint.scheduler().getCoreCount());
    }

    /** Returns the memory that a job reserves for its input before its first step. */
    static long estimateInputBytes(Endpoint endpoint) {
        return Math.min(
                endpoint.capacities().heapBytes() / 12,
                (long) INPUT_CREDIT_COUNT * endpoint.capacities().creditBytes());
    }

    /** Call it only before {@link #startTasks}. */
    void addPart(JobPart part) {
        if (state != State.COLLECTING) {
            throw new IllegalStateException("a job in the state " + state + " cannot get a further part");
        }
        parts.add(part);
    }

    void startTasks() {
        if (state == State.COLLECTING) {
            setState(State.STARTING);
            scheduleNextTask();
        }
    }

    /** Returns the memory that the job has or may soon have. */
    long estimateBytes() {
        long inputBytes = stepCount == 0 ? estimateInputBytes(endpoint) : peakInputBytes;
        return (hasTasks() ? inputBytes : 0)
                + parts.stream().mapToLong(JobPart::estimateBytes).sum();
    }

    /** Call it after a part has got credit or has been closed. */
    void resumeJob() {
        parts.removeIf(JobPart::isClosed);
        if (parts.isEmpty()) {
            close();
            return;
        }
        parts.forEach(JobPart::sendMessages);
        if (state != State.PAUSED) {
            return;
        }
        if (reader != null && !hasTasks()) {
            finishPass(reader);
        }
        account.setBytes(countAllocatedBytes() + (reader == null ? 0 : reader.countBufferedBytes()));
        if (reader != null && !isOutputFull()) {
            setState(State.READING);
            Futures.addCallbacks(reader.readStep(), this::runStep, error -> {
                LOG.debug("Ending a job of {}: {}", listClientNames(), error.getMessage());
                close();
            });
        }
    }

    boolean isCollecting() {
        return state == State.COLLECTING;
    }

    boolean isComputing() {
        return state == State.COMPUTING;
    }

    boolean isClosed() {
        return state == State.CLOSED;
    }

    boolean hasTasks() {
        return parts.stream().anyMatch(JobPart::hasTasks);
    }

    void close() {
        setState(State.CLOSED);
        account.setBytes(0);
        timer.cancel();
        if (reader != null) {
            reader.close();
        }
        List<JobPart> closedParts = List.copyOf(parts);
        parts.clear();
        closedParts.forEach(JobPart::close);
    }

    /**
     * A node's first task of a query compiles its conditions and matches all streams. A job can have hundreds, so each starts in a background
     * task of its own, and live rows pass between them.
     */
    private void scheduleNextTask() {
        // Like the frames that request it, the start of a job precedes the steps over backlog.
        endpoint.scheduler().executeInBackground(Timestamps.BEGINNING, () -> {
            JobPart part = parts.stream()
                    .filter(candidate -> candidate.findUnstartedTask() != null)
                    .findFirst()
                    .orElse(null);
            if (part != null) {
                startNextTask(part);
                scheduleNextTask();
            } else if (!isClosed()) {
                openReader();
            }
        });
    }

    private void startNextTask(JobPart part) {
        ReplayTask task = Objects.requireNonNull(part.findUnstartedTask());
        try {
            // The catalog may have changed since the job was accepted.
            if (resources.programs().canRunTask(task)) {
                part.addTask(new RunningTask(endpoint.environment().clock(), resources.programs(), task, input));
            } else {
                part.close();
            }
        } catch (RuntimeException exception) {
            LOG.warn("Cannot start a job of {}", part.getClientName(), exception);
            part.close();
        }
    }

    private void openReader() {
        try {
            reader = hasTasks() ? input.openReader(resources.input()) : null;
        } catch (RuntimeException exception) {
            LOG.warn("Cannot start a job of {}", listClientNames(), exception);
            close();
            return;
        }
        setState(State.PAUSED);
        resumeJob();
    }

    /** Neither one expensive task nor one owner without credit may delay the others for long. */
    private void checkProgress() {
        long minStartNanos =
                endpoint.monotonicNanos() - 10 * endpoint.timeouts().sessionTimeoutNanos();
        streamTasks().forEach(task -> task.cancelSlowStep(minStartNanos));
        parts.forEach(part -> part.sendHeartbeat(!isSliceDue || state == State.COMPUTING));
        boolean isStalled = isSliceDue && state == State.PAUSED && isOutputFull();
        isSliceDue = true;
        if (isStalled && parts.stream().anyMatch(part -> part.hasTasks() && part.getQueuedBytes() == 0)) {
            parts.stream()
                    .max(Comparator.comparingLong(JobPart::getQueuedBytes))
                    .orElseThrow()
                    .refusePart();
            resumeJob();
        }
    }

    private void runStep(CommittedReader.Step rows) {
        setState(State.COMPUTING);
        inputRowCount += rows.countRows();
        JobStep step = new JobStep(input, rows, getHeapBytes() * 3 / 8 - countAllocatedBytes(), account);
        List<RunningTask> tasks = streamTasks().toList();
        long rowCount = 0;
        for (RunningTask task : tasks) {
            WorkMeter.Step work = task.describeStep(step, purpose);
            resources.meter().recordStep(work);
            rowCount += work.rowCount();
        }
        int threadCount = Math.clamp(
                rowCount / STEPS_PER_THREAD / endpoint.capacities().stepRowCount(),
                1,
                Math.clamp(tasks.size(), 1, resources.threadLimit().getAsInt()));
        AtomicInteger nextIndex = new AtomicInteger();
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        for (int thread = 0; thread < threadCount; thread++) {
            results.add(endpoint.scheduler().runOnWorker(true, () -> {
                if (threadCount > 1) {
                    step.decodeRemainingSources();
                }
                for (int index; (index = nextIndex.getAndIncrement()) < tasks.size(); ) {
                    tasks.get(index).runStep(step);
                }
                return true;
            }));
        }
        Futures.addCallbacks(Futures.collectAll(results), _ -> finishStep(step), _ -> close());
    }

    private void finishStep(JobStep step) {
        if (isClosed()) {
            // The step may have allocated since the close.
            account.setBytes(0);
            return;
        }
        setState(State.PAUSED);
        stepCount++;
        peakInputBytes =
                Math.max(peakInputBytes, Objects.requireNonNull(reader).countBufferedBytes() + step.getDecodedBytes());
        isSliceDue |= streamTasks().mapToLong(RunningTask::getOutputBytes).sum() > getHeapBytes() / 32;
        long minRowCount = isSliceDue ? 0 : endpoint.capacities().stepRowCount() / 2;
        parts.forEach(part -> part.collectOutput(minRowCount, inputRowCount));
        isSliceDue = false;
        resumeJob();
    }

    private void finishPass(CommittedReader finishedReader) {
        LOG.debug(
                "Computed {} steps with {} rows for {}; nanoseconds by state: {}",
                stepCount,
                inputRowCount,
                listClientNames(),
                durationsByState);
        finishedReader.close();
        reader = null;
    }

    private void setState(State newState) {
        long now = endpoint.monotonicNanos();
        durationsByState.merge(state, now - stateStartNanos, Long::sum);
        stateStartNanos = now;
        state = newState;
    }

    private boolean isOutputFull() {
        return parts.stream().mapToLong(JobPart::getQueuedBytes).sum() >= getHeapBytes() / 8;
    }

    private Stream<RunningTask> streamTasks() {
        return parts.stream().flatMap(part -> part.getTasks().stream());
    }

    private List<String> listClientNames() {
        return parts.stream().map(JobPart::getClientName).toList();
    }

    private long countAllocatedBytes() {
        return parts.stream().mapToLong(JobPart::countAllocatedBytes).sum();
    }

    private long getHeapBytes() {
        return endpoint.capacities().heapBytes();
    }
}

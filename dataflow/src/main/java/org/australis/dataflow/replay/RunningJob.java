package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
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
 * A worker's end of one job. It reads the input in steps, and runs each step for all tasks on threads of low priority. It pauses
 * while too much of its output waits for credit.
 */
final class RunningJob {
    private static final Logger LOG = LoggerFactory.getLogger(RunningJob.class);

    /** A step gets a further thread for each this many times {@code Capacities.stepRowCount} rows of all tasks together. */
    private static final int STEPS_PER_THREAD = 16;

    private static final long HEAP_BYTES_PER_THREAD = 48 << 20;

    private enum State {
        STARTING,
        PAUSED,
        READING,
        COMPUTING,
        CLOSED
    }

    private final Endpoint endpoint;
    private final WorkMeter meter;
    private final JobClient client;
    private final JobOutbox outbox;
    private final JobInput input;
    private final IntSupplier threadLimit;
    private final WorkMeter.Purpose purpose;

    /** The tasks that have further messages, by their index. */
    private final Map<Integer, RunningTask> tasks = new LinkedHashMap<>();

    private final Scheduler.Timer timer;
    private final long expectedBytes;
    private final HeapBudget.Account account;
    private State state = State.STARTING;

    /** Null while the job is {@code STARTING}. */
    private @Nullable CommittedReader reader;

    /** Whether no step has ended since the last call of {@link #checkProgress}. */
    private boolean isSliceDue = true;

    private long peakBytes;
    private long inputRowCount;
    private long stepCount;
    private long stateStartNanos;
    private final Map<State, Long> durationsByState = new EnumMap<>(State.class);

    /** {@code threadLimit} returns the most threads for the next step. */
    RunningJob(
            Endpoint endpoint,
            CommittedInput committedInput,
            WorkMeter meter,
            JobPrograms programs,
            JobClient client,
            JobMessage.Start start,
            JobInput input,
            IntSupplier threadLimit,
            WorkMeter.Purpose purpose) {
        this.endpoint = endpoint;
        this.meter = meter;
        this.client = client;
        this.input = input;
        this.threadLimit = threadLimit;
        this.purpose = purpose;
        outbox = new JobOutbox(client);
        stateStartNanos = endpoint.monotonicNanos();
        expectedBytes = start.expectedBytes();
        account = endpoint.heap().openAccount(HeapBudget.Holder.REPLAY_JOBS);
        timer = endpoint.scheduler()
                .scheduleRepeatedly(endpoint.timeouts().sessionTimeoutNanos() / 4, this::checkProgress);
        scheduleNextTask(start.tasks(), programs, committedInput);
    }

    static int findMaxThreadCount(Endpoint endpoint) {
        return Math.clamp(
                endpoint.capacities().heapBytes() / HEAP_BYTES_PER_THREAD,
                1,
                endpoint.scheduler().getCoreCount());
    }

    /** Returns the memory that the job has or may soon have. */
    long estimateBytes() {
        return tasks.isEmpty() && state != State.STARTING
                ? outbox.getQueuedBytes()
                : Math.max(expectedBytes, peakBytes);
    }

    void setByteLimit(long byteLimit) {
        outbox.setByteLimit(byteLimit);
        resumeJob();
    }

    void resumeJob() {
        outbox.sendMessages();
        if (isComplete()) {
            client.onCompletion();
        }
        if (state == State.PAUSED) {
            account.setBytes(countAllocatedBytes() + getReader().countBufferedBytes());
        }
        if (state == State.PAUSED && !tasks.isEmpty() && outbox.getQueuedBytes() < getHeapBytes() / 8) {
            setState(State.READING);
            Futures.addCallbacks(getReader().readStep(), this::runStep, error -> {
                LOG.debug("Ending a job of {}: {}", client.getName(), error.getMessage());
                close();
            });
        }
    }

    boolean isComputing() {
        return state == State.COMPUTING;
    }

    /** Returns whether the job has no further message, although its client has not closed it. */
    boolean isComplete() {
        return state == State.PAUSED && tasks.isEmpty() && outbox.isEmpty();
    }

    boolean isClosed() {
        return state == State.CLOSED;
    }

    void close() {
        setState(State.CLOSED);
        tasks.values().forEach(task -> task.cancelSlowStep(Long.MAX_VALUE));
        tasks.clear();
        account.setBytes(0);
        timer.cancel();
        if (reader != null) {
            reader.close();
        }
        client.close();
    }

    /**
     * A node's first task of a query compiles its conditions and matches all streams. A job can have dozens, so each starts in a background
     * task of its own, and live rows pass between them.
     */
    private void scheduleNextTask(List<ReplayTask> allTasks, JobPrograms programs, CommittedInput committedInput) {
        if (tasks.size() == allTasks.size()) {
            reader = input.openReader(committedInput);
            setState(State.PAUSED);
            resumeJob();
            return;
        }
        ReplayTask task = allTasks.get(tasks.size());
        // Like the frames that request it, the start of a job precedes the steps over backlog.
        endpoint.scheduler().executeInBackground(Timestamps.BEGINNING, () -> {
            try {
                // The catalog may have changed since the job was accepted.
                if (isClosed() || !programs.canRunTask(task)) {
                    close();
                    return;
                }
                tasks.put(tasks.size(), new RunningTask(endpoint.environment().clock(), programs, task, input));
                scheduleNextTask(allTasks, programs, committedInput);
            } catch (RuntimeException exception) {
                LOG.warn("Cannot start a job of {}", client.getName(), exception);
                close();
            }
        });
    }

    private CommittedReader getReader() {
        return Objects.requireNonNull(reader);
    }

    /** One expensive task must not delay the others for long. */
    private void checkProgress() {
        tasks.values()
                .forEach(task -> task.cancelSlowStep(
                        endpoint.monotonicNanos() - 10 * endpoint.timeouts().sessionTimeoutNanos()));
        if (outbox.isEmpty()) {
            client.sendMessage(new JobMessage.Heartbeat(!isSliceDue || state == State.COMPUTING));
        }
        isSliceDue = true;
    }

    private void runStep(CommittedReader.Step rows) {
        setState(State.COMPUTING);
        inputRowCount += rows.countRows();
        JobStep step = new JobStep(input, rows, getHeapBytes() * 3 / 8 - countAllocatedBytes(), account);
        List<RunningTask> runningTasks = List.copyOf(tasks.values());
        List<WorkMeter.Step> work = runningTasks.stream()
                .map(task -> task.describeStep(step, purpose))
                .toList();
        int threadCount = Math.clamp(
                work.stream().mapToLong(WorkMeter.Step::rowCount).sum()
                        / STEPS_PER_THREAD
                        / endpoint.capacities().stepRowCount(),
                1,
                Math.min(runningTasks.size(), threadLimit.getAsInt()));
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        for (int thread = 0; thread < threadCount; thread++) {
            int[] indexes = IntStream.iterate(
                            thread, index -> index < runningTasks.size(), index -> index + threadCount)
                    .toArray();
            IntStream.of(indexes).forEach(index -> meter.recordStep(work.get(index)));
            results.add(endpoint.scheduler().runOnWorker(true, () -> {
                IntStream.of(indexes).forEach(index -> runningTasks.get(index).runStep(step));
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
        peakBytes =
                Math.max(peakBytes, countAllocatedBytes() + getReader().countBufferedBytes() + step.getDecodedBytes());
        isSliceDue |=
                tasks.values().stream().mapToLong(RunningTask::getOutputBytes).sum() > getHeapBytes() / 32;
        tasks.forEach((index, task) -> {
            if (task.getFailureReason() != null) {
                outbox.addMessage(new JobMessage.TaskFailure(index, task.getFailureReason()));
            } else if (isSliceDue
                    || !task.isRunning()
                    || task.getOutputRowCount() >= endpoint.capacities().stepRowCount() / 2) {
                ReplaySlice slice = task.takeSlice();
                if (slice != null) {
                    outbox.addMessage(new JobMessage.Output(index, slice, peakBytes, inputRowCount));
                }
            }
        });
        isSliceDue = false;
        tasks.values().removeIf(task -> !task.isRunning());
        if (tasks.isEmpty()) {
            LOG.debug(
                    "Computed {} steps with {} rows for {}; nanoseconds by state: {}",
                    stepCount,
                    inputRowCount,
                    client.getName(),
                    durationsByState);
            getReader().close();
        }
        resumeJob();
    }

    private void setState(State newState) {
        long now = endpoint.monotonicNanos();
        durationsByState.merge(state, now - stateStartNanos, Long::sum);
        stateStartNanos = now;
        state = newState;
    }

    private long countAllocatedBytes() {
        return outbox.getQueuedBytes()
                + tasks.values().stream()
                        .mapToLong(RunningTask::getAllocatedBytes)
                        .sum();
    }

    private long getHeapBytes() {
        return endpoint.capacities().heapBytes();
    }
}

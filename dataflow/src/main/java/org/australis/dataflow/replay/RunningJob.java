package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.core.io.Futures;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.dataflow.input.committed.CommittedReader;
import org.australis.dataflow.step.WorkMeter;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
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
        PAUSED,
        READING,
        COMPUTING,
        CLOSED
    }

    private final Endpoint endpoint;
    private final WorkMeter meter;
    private final Session session;
    private final JobOutbox outbox;
    private final JobInput input = new JobInput();

    /** The tasks that have further messages, by their index. */
    private final Map<Integer, RunningTask> tasks = new LinkedHashMap<>();

    private final CommittedReader reader;
    private final Scheduler.Timer timer;
    private final long expectedBytes;
    private final HeapBudget.Account account;
    private State state = State.PAUSED;

    /** Whether no step has ended since the last call of {@link #checkProgress}. */
    private boolean isSliceDue = true;

    private long peakBytes;
    private long inputRowCount;
    private long stepCount;
    private long stateStartNanos;
    private final Map<State, Long> durationsByState = new EnumMap<>(State.class);

    /** {@code programs} must {@linkplain JobPrograms#canRunTask be able to run} each task. */
    RunningJob(
            Endpoint endpoint,
            CommittedInput committedInput,
            WorkMeter meter,
            JobPrograms programs,
            Session session,
            JobMessage.Start start) {
        this.endpoint = endpoint;
        this.meter = meter;
        this.session = session;
        outbox = new JobOutbox(session);
        stateStartNanos = endpoint.monotonicNanos();
        expectedBytes = start.expectedBytes();
        account = endpoint.heap().openAccount(HeapBudget.Holder.REPLAY_JOBS);
        for (ReplayTask task : start.tasks()) {
            tasks.put(tasks.size(), new RunningTask(endpoint.environment().clock(), programs, task, input));
        }
        reader = input.openReader(committedInput);
        timer = endpoint.scheduler()
                .scheduleRepeatedly(endpoint.timeouts().sessionTimeoutNanos() / 4, this::checkProgress);
    }

    static int findMaxThreadCount(Endpoint endpoint) {
        return Math.clamp(
                endpoint.capacities().heapBytes() / HEAP_BYTES_PER_THREAD,
                1,
                endpoint.scheduler().getCoreCount());
    }

    /** Returns the memory that the job has or may soon have. */
    long estimateBytes() {
        return tasks.isEmpty() ? outbox.getQueuedBytes() : Math.max(expectedBytes, peakBytes);
    }

    void setByteLimit(long byteLimit) {
        outbox.setByteLimit(byteLimit);
        resumeJob();
    }

    void resumeJob() {
        outbox.sendMessages();
        if (state == State.PAUSED) {
            account.setBytes(countAllocatedBytes() + reader.countBufferedBytes());
        }
        if (state == State.PAUSED && !tasks.isEmpty() && outbox.getQueuedBytes() < getHeapBytes() / 8) {
            setState(State.READING);
            Futures.addCallbacks(reader.readStep(), this::runStep, error -> {
                LOG.debug("Ending a job of {}: {}", session.getPeerName(), error.getMessage());
                close();
            });
        }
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
        reader.close();
        session.close();
    }

    /** One expensive task must not delay the others for long. */
    private void checkProgress() {
        tasks.values()
                .forEach(task -> task.cancelSlowStep(
                        endpoint.monotonicNanos() - 10 * endpoint.timeouts().sessionTimeoutNanos()));
        if (outbox.isEmpty()) {
            session.send(new JobMessage.Heartbeat(!isSliceDue || state == State.COMPUTING)::write);
        }
        isSliceDue = true;
    }

    private void runStep(CommittedReader.Step rows) {
        setState(State.COMPUTING);
        inputRowCount += rows.rowsBySource().stream()
                .mapToLong(CommittedReader.SourceRows::rowCount)
                .sum();
        JobStep step = new JobStep(input, rows, getHeapBytes() * 3 / 8 - countAllocatedBytes(), account);
        List<RunningTask> runningTasks = List.copyOf(tasks.values());
        List<WorkMeter.Step> work =
                runningTasks.stream().map(task -> task.describeStep(step)).toList();
        int threadCount = Math.clamp(
                work.stream().mapToLong(WorkMeter.Step::rowCount).sum()
                        / STEPS_PER_THREAD
                        / endpoint.capacities().stepRowCount(),
                1,
                Math.min(runningTasks.size(), findMaxThreadCount(endpoint)));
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
        peakBytes = Math.max(peakBytes, countAllocatedBytes() + reader.countBufferedBytes() + step.getDecodedBytes());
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
                    session.getPeerName(),
                    durationsByState);
            reader.close();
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

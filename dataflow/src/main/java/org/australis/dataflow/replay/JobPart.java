package org.australis.dataflow.replay;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one client has requested of a {@link RunningJob}: its tasks, and their messages that wait for the credit of the client or of its
 * connection. While the job computes a step, the event loop must not read the state of a task.
 */
final class JobPart {
    private final JobClient client;
    private final JobMessage.Start start;

    /** The started tasks that have further messages, by their index. */
    private final Map<Integer, RunningTask> tasks = new LinkedHashMap<>();

    private final ArrayDeque<JobMessage> messages = new ArrayDeque<>();
    private int startedTaskCount;
    private long queuedBytes;
    private long sentBytes;
    private long byteLimit;
    private long peakBytes;
    private boolean isClosed;

    JobPart(JobClient client, JobMessage.Start start) {
        this.client = client;
        this.start = start;
    }

    String getClientName() {
        return client.getName();
    }

    Collection<RunningTask> getTasks() {
        return tasks.values();
    }

    /** Returns the first task that has not been passed to {@link #addTask}, or null. */
    @Nullable
    ReplayTask findUnstartedTask() {
        return isClosed || startedTaskCount == start.tasks().size()
                ? null
                : start.tasks().get(startedTaskCount);
    }

    void addTask(RunningTask task) {
        tasks.put(startedTaskCount++, task);
    }

    boolean hasTasks() {
        return !tasks.isEmpty() || findUnstartedTask() != null;
    }

    boolean isClosed() {
        return isClosed;
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns the size of the tasks' state and of the unsent output. */
    long countAllocatedBytes() {
        return queuedBytes
                + tasks.values().stream()
                        .mapToLong(RunningTask::getAllocatedBytes)
                        .sum();
    }

    /** Returns the memory that the part has or may soon have. */
    long estimateBytes() {
        return hasTasks() ? Math.max(start.expectedBytes(), peakBytes) : queuedBytes;
    }

    void setByteLimit(long newByteLimit) {
        byteLimit = newByteLimit;
    }

    /** Queues the failures of the last step, and the output of each task that has ended or has {@code minRowCount} rows. */
    void collectOutput(long minRowCount, long inputRowCount) {
        peakBytes = Math.max(peakBytes, Math.max(1, countAllocatedBytes()));
        tasks.forEach((index, task) -> {
            if (task.getFailureReason() != null) {
                addMessage(new JobMessage.TaskFailure(index, task.getFailureReason()));
            } else if (!task.isRunning() || task.getOutputRowCount() >= minRowCount) {
                ReplaySlice slice = task.takeSlice();
                if (slice != null) {
                    addMessage(new JobMessage.Output(index, slice, peakBytes, inputRowCount));
                }
            }
        });
        tasks.values().removeIf(task -> !task.isRunning());
    }

    void sendMessages() {
        while (!messages.isEmpty() && sentBytes < byteLimit && client.isWritable()) {
            JobMessage message = messages.remove();
            client.sendMessage(message);
            queuedBytes -= estimateBytes(message);
            sentBytes += estimateBytes(message);
        }
        if (!isClosed && messages.isEmpty() && !hasTasks()) {
            client.onCompletion();
        }
    }

    void sendHeartbeat(boolean hasAdvanced) {
        if (!isClosed && messages.isEmpty()) {
            client.sendMessage(new JobMessage.Heartbeat(hasAdvanced));
        }
    }

    /** Discards the tasks and the unsent output. The client keeps what it has received, and requests the rest again. */
    void refusePart() {
        discardWork();
        client.sendMessage(new JobMessage.Refusal());
    }

    void close() {
        discardWork();
        client.close();
    }

    private void discardWork() {
        isClosed = true;
        tasks.values().forEach(task -> task.cancelSlowStep(Long.MAX_VALUE));
        tasks.clear();
        messages.clear();
        queuedBytes = 0;
    }

    private void addMessage(JobMessage message) {
        messages.add(message);
        queuedBytes += estimateBytes(message);
    }

    private static long estimateBytes(JobMessage message) {
        return message instanceof JobMessage.Output output ? output.slice().estimateBytes() : 0;
    }
}

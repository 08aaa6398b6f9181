package org.australis.testkit;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The CPU time, at full speed, that has been charged to one process in all its runs. */
public final class WorkAccount {
    /**
     * A task of the event loop.
     *
     * @param cpuNanos its steps at their scaled cost, and its other work unscaled, since that scale stands for more tasks
     * @param description lists its units of work and, if a frame or a file call took it beyond 10 ms, the classes on the stack then
     */
    public record Task(long cpuNanos, String description) {
        public static final Task NONE = new Task(0, "");
    }

    private static final int MAX_CALLER_COUNT = 8;
    private static final int KIND_COUNT = WorkKind.values().length;

    private final long[] unitCounts = new long[KIND_COUNT];
    private final long[] chargedNanos = new long[KIND_COUNT];
    private final long[] taskUnitCounts = new long[KIND_COUNT];
    private String taskCallers = "";
    private long loopNanos;
    private Task longestTask = Task.NONE;

    WorkAccount() {}

    public long getUnitCount(WorkKind kind) {
        return unitCounts[kind.ordinal()];
    }

    public long getChargedNanos(WorkKind kind) {
        return chargedNanos[kind.ordinal()];
    }

    /** Returns the part of the CPU time that the event loop has used. Workers have used the rest. */
    public long getLoopNanos() {
        return loopNanos;
    }

    /** Returns the longest task of the event loop since the last call. */
    public Task takeLongestTask() {
        Task task = longestTask;
        longestTask = Task.NONE;
        return task;
    }

    void recordWork(WorkKind kind, long unitCount, long nanos) {
        unitCounts[kind.ordinal()] += unitCount;
        taskUnitCounts[kind.ordinal()] += unitCount;
        chargedNanos[kind.ordinal()] += nanos;
    }

    void recordLoopTime(long nanos) {
        loopNanos += nanos;
    }

    void beginTask() {
        Arrays.fill(taskUnitCounts, 0);
        taskCallers = "";
    }

    /** Adds the classes on the stack to the description of the running task. */
    void recordCallers() {
        taskCallers = StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .takeWhile(name -> !name.equals(SimulatedWorld.class.getName()))
                        .filter(name -> name.startsWith("org.australis.")
                                && !name.startsWith(getClass().getPackageName()))
                        .map(name -> name.replaceAll(".*\\.|\\$.*", ""))
                        .distinct()
                        .limit(MAX_CALLER_COUNT)
                        .collect(Collectors.joining(" < ", " in ", "")));
    }

    void endTask(long cpuNanos) {
        if (cpuNanos > longestTask.cpuNanos()) {
            longestTask = new Task(
                    cpuNanos,
                    Stream.of(WorkKind.values())
                            .filter(kind -> kind != WorkKind.TASK && taskUnitCounts[kind.ordinal()] > 0)
                            .map(kind -> kind.name().toLowerCase(Locale.ROOT) + " x" + taskUnitCounts[kind.ordinal()])
                            .collect(Collectors.joining(", ", "", taskCallers)));
        }
    }
}

package org.australis.simulation.overload;

import java.util.Map;
import java.util.TreeMap;

/**
 * The work of all nodes in an interval. CPU time is that at full speed.
 *
 * @param inputRowCount the rows that the sources have created, whether or not they have been sent or processed
 * @param hotKeyNanos the CPU time that a hot key has added to the usual cost of rows
 * @param cpuNanosByKind by {@link #MESSAGES}, {@link #FILES}, {@link #STEPS} and {@link #ROWS}
 * @param cpuNanosByPurpose the CPU time of steps and their rows, by what they compute
 * @param rowNanosByHost the part of {@code cpuNanosByHost} that was charged for rows
 * @param keyRowNanosByHost the usual cost of the rows that a hot key would make expensive
 */
record Usage(
        long durationNanos,
        long inputRowCount,
        long wanByteCount,
        long stepCount,
        long frameCount,
        long hotKeyNanos,
        Map<String, Long> cpuNanosByKind,
        Map<String, Long> cpuNanosByPurpose,
        Map<String, Long> cpuNanosByHost,
        Map<String, Long> rowNanosByHost,
        Map<String, Long> keyRowNanosByHost,
        Map<String, Long> cpuNanosByNode,
        Map<String, Long> loopNanosByNode) {
    /** Wake-ups, tasks and frames. */
    static final String MESSAGES = "messages";

    static final String FILES = "files";
    static final String STEPS = "steps";
    static final String ROWS = "rows";

    Usage subtract(Usage earlier) {
        return new Usage(
                durationNanos - earlier.durationNanos,
                inputRowCount - earlier.inputRowCount,
                wanByteCount - earlier.wanByteCount,
                stepCount - earlier.stepCount,
                frameCount - earlier.frameCount,
                hotKeyNanos - earlier.hotKeyNanos,
                subtractValues(cpuNanosByKind, earlier.cpuNanosByKind),
                subtractValues(cpuNanosByPurpose, earlier.cpuNanosByPurpose),
                subtractValues(cpuNanosByHost, earlier.cpuNanosByHost),
                subtractValues(rowNanosByHost, earlier.rowNanosByHost),
                subtractValues(keyRowNanosByHost, earlier.keyRowNanosByHost),
                subtractValues(cpuNanosByNode, earlier.cpuNanosByNode),
                subtractValues(loopNanosByNode, earlier.loopNanosByNode));
    }

    long sumCpuNanos() {
        return cpuNanosByHost.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the part of all CPU time that a key of {@link #cpuNanosByKind} takes. */
    double computeShare(String kind) {
        return (double) cpuNanosByKind.getOrDefault(kind, 0L) / sumCpuNanos();
    }

    /** Returns the cores that the largest of {@code cpuNanos} has used on average. */
    double computeMaxCores(Map<String, Long> cpuNanos) {
        return (double) cpuNanos.values().stream()
                        .mapToLong(Long::longValue)
                        .max()
                        .orElseThrow()
                / durationNanos;
    }

    /** Returns the utilization of the busiest host, or of the busiest event loop if that is higher. */
    double computeUtilization(int coresPerHost) {
        return Math.max(computeMaxCores(cpuNanosByHost) / coresPerHost, computeMaxCores(loopNanosByNode));
    }

    private static Map<String, Long> subtractValues(Map<String, Long> later, Map<String, Long> earlier) {
        Map<String, Long> differences = new TreeMap<>();
        later.forEach((key, value) -> differences.put(key, value - earlier.getOrDefault(key, 0L)));
        return differences;
    }
}

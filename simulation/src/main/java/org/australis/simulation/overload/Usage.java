package org.australis.simulation.overload;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The work of all nodes in an interval.
 *
 * @param hostCpuNanos the CPU time of each host
 * @param rowCpuNanos the part of all CPU time that was charged for rows
 * @param workCounts the units of each kind of work, and the input rows of steps by purpose
 */
record Usage(
        long durationNanos,
        long inputRowCount,
        long wanByteCount,
        List<Long> hostCpuNanos,
        long rowCpuNanos,
        Map<String, Long> workCounts) {
    Usage subtract(Usage earlier) {
        Map<String, Long> counts = new LinkedHashMap<>();
        workCounts.forEach((name, count) -> counts.put(name, count - earlier.workCounts.getOrDefault(name, 0L)));
        return new Usage(
                durationNanos - earlier.durationNanos,
                inputRowCount - earlier.inputRowCount,
                wanByteCount - earlier.wanByteCount,
                IntStream.range(0, hostCpuNanos.size())
                        .mapToObj(index -> hostCpuNanos.get(index) - earlier.hostCpuNanos.get(index))
                        .toList(),
                rowCpuNanos - earlier.rowCpuNanos,
                counts);
    }

    long sumCpuNanos() {
        return hostCpuNanos.stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the utilization of the busiest host. */
    double computeUtilization(int coresPerHost) {
        return hostCpuNanos.stream().mapToLong(Long::longValue).max().orElseThrow()
                / ((double) coresPerHost * durationNanos);
    }

    double divideByInputRows(long count) {
        return (double) count / inputRowCount;
    }
}

package org.australis.lab.skywatch.run;

import java.util.function.ToLongFunction;

/**
 * Cumulative counters at one wall-clock time. The harness is the process of the sources and subscribers.
 *
 * @param harnessPauseMillis the time that garbage collection has stopped the harness
 */
public record ResourceSample(
        long time,
        long nodeCpuNanos,
        long emulatorCpuNanos,
        long harnessCpuNanos,
        long harnessPauseMillis,
        long wanByteCount,
        long tupleCount) {
    /** Returns the growth of a counter per nanosecond since {@code earlier}. For CPU time that is a number of cores. */
    public double computeRate(ResourceSample earlier, ToLongFunction<ResourceSample> counter) {
        return (double) (counter.applyAsLong(this) - counter.applyAsLong(earlier)) / (time - earlier.time);
    }

    /** Adds the counters of other processes, and keeps this sample's time. */
    ResourceSample add(ResourceSample other) {
        return new ResourceSample(
                time,
                nodeCpuNanos + other.nodeCpuNanos,
                emulatorCpuNanos + other.emulatorCpuNanos,
                harnessCpuNanos + other.harnessCpuNanos,
                harnessPauseMillis + other.harnessPauseMillis,
                wanByteCount + other.wanByteCount,
                tupleCount + other.tupleCount);
    }
}

package org.australis.benchmarks.workload;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;

/**
 * Hands out ticks of input as fast as an engine takes them: first for a warm-up, and then while it measures the whole
 * process. Each phase lasts for its duration on the wall clock and in the CPU time of the Java threads, so that a loaded
 * machine does not shorten it, and for two or more whole periods of event time.
 */
public final class InputReplay {
    private static final int MIN_PERIODS_PER_PHASE = 2;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final RecordedInput input;
    private final List<TableDefinition> tables;
    private final List<String> tableNames;
    private final List<Duration> phaseDurations;
    private final int periodTickCount;

    /** The start of each phase so far, and finally the end of the last. */
    private final List<Sample> samples = new ArrayList<>();

    private long tick = -1;
    private long tupleCount;

    private record Sample(
            long tick, long tupleCount, long wallNanos, long threadNanos, long cpuNanos, long allocatedBytes) {}

    /** Receives the rows of the table with an index in {@link #getTables}. */
    public interface BatchConsumer {
        void acceptBatch(int tableIndex, Batch batch);
    }

    public InputReplay(Workload workload, RecordedInput input, Duration warmUp, Duration duration) {
        this.input = input;
        tables = workload.listInputTables();
        tableNames = tables.stream().map(TableDefinition::name).toList();
        phaseDurations = List.of(warmUp, duration);
        // NEXMark's windows are as long as a cycle.
        periodTickCount = tableNames.contains(SkyWatchWorkload.DETECTIONS_TABLE)
                ? SkyWatchTraffic.TICKS_PER_SECOND
                : RecordedInput.TICK_COUNT;
    }

    public List<TableDefinition> getTables() {
        return tables;
    }

    /** Moves to the next tick, or returns false if the measurement is complete. */
    public boolean advanceTick() {
        tick++;
        if (samples.isEmpty() || isPhaseComplete()) {
            samples.add(new Sample(
                    tick,
                    tupleCount,
                    System.nanoTime(),
                    sumThreadCpuNanos(),
                    readProcessCpuNanos(),
                    THREADS.getTotalThreadAllocatedBytes()));
        }
        return samples.size() <= phaseDurations.size();
    }

    /** Decodes the batches of the current tick. */
    public void readBatches(BatchConsumer consumer) {
        for (RecordedInput.EncodedBatch encoded : input.getBatches(tick)) {
            int tableIndex = tableNames.indexOf(encoded.table());
            if (tableIndex >= 0) {
                Batch batch = encoded.decodeRows(tick);
                tupleCount += batch.rowCount();
                consumer.acceptBatch(tableIndex, batch);
            }
        }
    }

    /** Returns the end of the current tick. */
    public long getBoundary() {
        return RecordedInput.getTickStart(tick + 1);
    }

    /** Returns the seconds of event time in both phases. */
    public int getSecondCount() {
        return (int) (tick / SkyWatchTraffic.TICKS_PER_SECOND);
    }

    public double computeTuplesPerCpuSecond() {
        return computeIncrease(Sample::tupleCount) * Timestamps.SECOND / computeIncrease(Sample::cpuNanos);
    }

    public double computeAllocatedBytesPerTuple() {
        return computeIncrease(Sample::allocatedBytes) / computeIncrease(Sample::tupleCount);
    }

    /** Returns the CPU time of all threads, which includes garbage collection and compilation. */
    public static long readProcessCpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    private double computeIncrease(ToLongFunction<Sample> counter) {
        return (double) (counter.applyAsLong(samples.get(2)) - counter.applyAsLong(samples.get(1)));
    }

    private boolean isPhaseComplete() {
        Sample start = samples.getLast();
        long duration = phaseDurations.get(samples.size() - 1).toNanos();
        return tick % periodTickCount == 0
                && tick - start.tick() >= (long) MIN_PERIODS_PER_PHASE * periodTickCount
                && System.nanoTime() - start.wallNanos() >= duration
                && sumThreadCpuNanos() - start.threadNanos() >= duration;
    }

    private static long sumThreadCpuNanos() {
        return LongStream.of(THREADS.getThreadCpuTime(THREADS.getAllThreadIds()))
                .sum();
    }
}

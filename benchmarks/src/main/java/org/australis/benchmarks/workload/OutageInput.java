package org.australis.benchmarks.workload;

import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjIntConsumer;
import org.australis.core.batch.Batch;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.jspecify.annotations.Nullable;

/** Twelve sources that send in real time for 45 s. One is silent from 15 s to 35 s, and then sends its backlog in order. */
public final class OutageInput {
    public static final int SOURCE_COUNT = SkyWatchWorkload.FULL_REGION_COUNT;
    public static final int OUTAGE_START_TICK = 15 * SkyWatchTraffic.TICKS_PER_SECOND;
    public static final int OUTAGE_END_TICK = 35 * SkyWatchTraffic.TICKS_PER_SECOND;
    public static final int TICK_COUNT = 45 * SkyWatchTraffic.TICKS_PER_SECOND;
    private static final int SILENT_SOURCE = 4;
    private static final int RATE = 20_000;

    private final SkyWatchTraffic traffic;
    private @Nullable Long startNanos;

    public OutageInput(long seed) {
        traffic = DetectionInput.createTraffic(seed, RATE);
    }

    public Batch generateRows(int source, int tick) {
        return DetectionInput.generateRows(traffic, source, tick);
    }

    /** Passes each tick of one source to {@code consumer} when it is due. The clock starts at the first call. */
    public void runSource(int source, ObjIntConsumer<Batch> consumer) {
        long originNanos = startClock();
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            int dueTick = source == SILENT_SOURCE && tick >= OUTAGE_START_TICK ? Math.max(tick, OUTAGE_END_TICK) : tick;
            long dueNanos = originNanos + (dueTick + 1L) * SkyWatchTraffic.TICK_DURATION;
            while (System.nanoTime() - dueNanos < 0) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            consumer.accept(generateRows(source, tick), tick);
        }
    }

    private synchronized long startClock() {
        if (startNanos == null) {
            startNanos = System.nanoTime();
        }
        return startNanos;
    }
}

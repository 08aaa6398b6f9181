package org.australis.ingest;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.australis.core.time.Timestamps;
import org.australis.ingest.store.DiskSpace;
import org.jspecify.annotations.Nullable;

/** Extrapolates the use of a node's disk. The window spans many chunks, so that their trimming does not look like a trend. */
final class DiskForecast {
    private static final long SAMPLE_PERIOD_NANOS = 10 * Timestamps.SECOND;
    private static final int MIN_SAMPLE_COUNT = 4;
    private static final int MAX_SAMPLE_COUNT = 60;

    private record Sample(long nanos, long usableBytes) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    void recordUsableBytes(long nowNanos, LongSupplier usableBytes) {
        if (samples.isEmpty() || nowNanos - samples.getLast().nanos() >= SAMPLE_PERIOD_NANOS) {
            samples.add(new Sample(nowNanos, usableBytes.getAsLong()));
            if (samples.size() > MAX_SAMPLE_COUNT) {
                samples.removeFirst();
            }
        }
    }

    /** Returns the time until the disk is no longer {@link DiskSpace#AMPLE}, or null if its use does not grow. */
    @Nullable
    Long findSecondsUntilFull() {
        if (samples.size() < MIN_SAMPLE_COUNT
                || samples.getLast().usableBytes() >= samples.getFirst().usableBytes()) {
            return null;
        }
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        double bytesPerSecond = (double) (first.usableBytes() - last.usableBytes())
                * Timestamps.SECOND
                / (last.nanos() - first.nanos());
        return (long) (DiskSpace.computeAmpleBytes(last.usableBytes()) / bytesPerSecond);
    }
}

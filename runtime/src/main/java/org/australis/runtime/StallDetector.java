package org.australis.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Reports turns of an event loop that take over 200 ms, with a stack trace that another thread samples meanwhile. */
final class StallDetector implements AutoCloseable {
    private static final long STALL_NANOS = 200 * Timestamps.MILLISECOND;
    /** Half of a stall, so that every stall is sampled in its second half at the latest. */
    private static final long SAMPLE_PERIOD_NANOS = STALL_NANOS / 2;
    /** A turn of this length may never end, so the sampling thread reports it. */
    private static final long HANG_NANOS = 10 * Timestamps.SECOND;

    private static final int REPORTED_FRAME_COUNT = 16;
    private static final int TOP_FRAME_COUNT = 2;
    private static final long IDLE = -1;

    private final Clock clock;
    private final Thread loopThread;
    private final Consumer<String> reporter;
    private volatile long turnStartNanos = IDLE;
    private volatile @Nullable Sample sample;
    private final AtomicLong turnCount = new AtomicLong();
    private final AtomicLong busyNanos = new AtomicLong();
    private final AtomicLong stallCount = new AtomicLong();
    private volatile boolean closed;

    private record Sample(long turnStartNanos, StackTraceElement[] stack) {}

    StallDetector(Clock clock, Thread loopThread, Consumer<String> reporter) {
        this.clock = clock;
        this.loopThread = loopThread;
        this.reporter = reporter;
    }

    void start() {
        Thread.ofPlatform().daemon().name(loopThread.getName() + "-watchdog").start(this::sampleUntilClosed);
    }

    void beginTurn(long nowNanos) {
        turnStartNanos = nowNanos;
    }

    void endTurn(long nowNanos) {
        long startNanos = turnStartNanos;
        turnStartNanos = IDLE;
        turnCount.incrementAndGet();
        busyNanos.addAndGet(nowNanos - startNanos);
        if (nowNanos - startNanos > STALL_NANOS) {
            stallCount.incrementAndGet();
            report(startNanos, nowNanos);
        }
    }

    LoopStatistics getStatistics() {
        return new LoopStatistics(turnCount.get(), busyNanos.get(), stallCount.get());
    }

    @Override
    public void close() {
        closed = true;
    }

    private void sampleUntilClosed() {
        long sampledTurn = IDLE;
        long reportedTurn = IDLE;
        while (!closed) {
            LockSupport.parkNanos(SAMPLE_PERIOD_NANOS);
            long nowNanos = clock.monotonicNanos();
            long startNanos = turnStartNanos;
            if (startNanos == IDLE || nowNanos - startNanos < SAMPLE_PERIOD_NANOS) {
                continue;
            }
            boolean isHang = nowNanos - startNanos > HANG_NANOS && startNanos != reportedTurn;
            if (startNanos != sampledTurn || isHang) {
                sample = new Sample(startNanos, loopThread.getStackTrace());
                sampledTurn = startNanos;
            }
            if (isHang) {
                report(startNanos, nowNanos);
                reportedTurn = startNanos;
            }
        }
    }

    private void report(long startNanos, long nowNanos) {
        Sample current = sample;
        String culprit = current == null || current.turnStartNanos() != startNanos
                ? " while the whole process was paused, by garbage collection or the operating system"
                : formatStack(current.stack());
        reporter.accept("event loop stalled for " + (nowNanos - startNanos) / Timestamps.MILLISECOND + " ms" + culprit);
    }

    /** Skips the deeper frames of libraries, which would hide the caller. */
    private static String formatStack(StackTraceElement[] stack) {
        return IntStream.range(0, stack.length)
                .filter(index ->
                        index < TOP_FRAME_COUNT || stack[index].getClassName().startsWith("org.australis."))
                .limit(REPORTED_FRAME_COUNT)
                .mapToObj(index -> "\n\tat " + stack[index])
                .collect(Collectors.joining());
    }
}

package org.australis.connectors.input;

import java.io.IOException;
import java.util.concurrent.CancellationException;

/** Tracks whether every thread of an {@link InputReader} is waiting for input. Thread-safe. */
public final class ReadActivity {
    /** What {@link #getIdlePeriod} returns while a thread is busy. */
    public static final long BUSY = -1;

    final ReadDeferral deferral = new ReadDeferral();

    private int busyThreadCount = 1;
    private long wakeCount;
    private volatile boolean isStopped;
    private volatile boolean isStoppable;

    /** A read that may block. */
    public interface BlockingRead<T> {
        T read() throws IOException;
    }

    /** Runs {@code read}. The calling thread must have submitted everything that it has read before. */
    public <T> T waitForInput(BlockingRead<T> read) throws IOException {
        removeBusyThread();
        try {
            return read.read();
        } finally {
            addBusyThread();
        }
    }

    public synchronized void addBusyThread() {
        busyThreadCount++;
        wakeCount++;
    }

    public synchronized void removeBusyThread() {
        busyThreadCount--;
    }

    /** Makes each later read fail. */
    void stopReading() {
        isStopped = true;
    }

    void requireNotStopped() {
        if (isStopped) {
            throw new CancellationException("the rest is not read, since the command has failed");
        }
    }

    /** Declares that a waiting read calls {@link #requireNotStopped} periodically. */
    void markStoppable() {
        isStoppable = true;
    }

    boolean isStoppable() {
        return isStoppable;
    }

    /** Returns a number that identifies the current idle period, or {@link #BUSY}. */
    synchronized long getIdlePeriod() {
        return busyThreadCount > 0 ? BUSY : wakeCount;
    }
}

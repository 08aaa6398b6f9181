package org.australis.connectors.input;

import java.io.IOException;

/** Tracks whether every thread of an {@link InputReader} is waiting for input. Thread-safe. */
public final class ReadActivity {
    /** What {@link #getIdlePeriod} returns while a thread is busy. */
    public static final long BUSY = -1;

    private int busyThreadCount = 1;
    private long wakeCount;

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

    /** Returns a number that identifies the current idle period, or {@link #BUSY}. */
    synchronized long getIdlePeriod() {
        return busyThreadCount > 0 ? BUSY : wakeCount;
    }
}

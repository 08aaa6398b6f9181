package org.australis.connectors.input;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Leaves the bytes of the latest read in their pipe, until the spool is ready for their rows. Thread-safe. */
final class ReadDeferral {
    /** Removes the bytes of one read from the pipe. */
    interface Consumption {
        void consumeBytes() throws IOException;
    }

    private boolean isActive;
    private boolean isReaderWaiting;
    private @Nullable Consumption pendingConsumption;

    synchronized void beginDeferral() {
        isActive = true;
    }

    /** Returns false if the reader must consume the bytes itself. Otherwise it must not use the pipe while {@link #isPending}. */
    synchronized boolean tryDeferConsumption(Consumption consumption) {
        pendingConsumption = isActive ? consumption : null;
        return isActive;
    }

    synchronized boolean isPending() {
        return pendingConsumption != null;
    }

    /** Returns whether the reader has submitted all chunks of the pending bytes. */
    synchronized boolean isReaderWaiting() {
        return isReaderWaiting;
    }

    synchronized void waitForConsumption() throws InterruptedIOException {
        try {
            while (pendingConsumption != null) {
                isReaderWaiting = true;
                wait();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading a pipe");
        }
    }

    synchronized void consumePendingBytes() {
        try {
            if (pendingConsumption != null) {
                pendingConsumption.consumeBytes();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            pendingConsumption = null;
            isReaderWaiting = false;
            notifyAll();
        }
    }

    /** Leaves the pending bytes in the pipe for its next reader. None of their rows may be spooled. */
    synchronized void cancelConsumption() {
        pendingConsumption = null;
    }

    synchronized void endDeferral() {
        isActive = false;
        consumePendingBytes();
    }
}

package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.australis.core.io.Storage;

/** Delays, stalls or fails the calls on a storage and its files. */
final class FaultyDisk {
    private volatile CompletableFuture<Boolean> resumed = CompletableFuture.completedFuture(true);
    private volatile long maxDelayNanos;
    private volatile long usableBytes = Long.MAX_VALUE;
    private volatile boolean full;

    Storage decorateStorage(Storage storage) {
        return decorate(Storage.class, storage);
    }

    void stall() {
        resumed = new CompletableFuture<>();
    }

    /** Returns whether a call waits for {@link #resume}. */
    boolean hasStalledCall() {
        return resumed.getNumberOfDependents() > 0;
    }

    void resume() {
        resumed.complete(true);
    }

    void setMaxDelayNanos(long nanos) {
        maxDelayNanos = nanos;
    }

    void setUsableBytes(long bytes) {
        usableBytes = bytes;
    }

    /** Makes appends fail, whatever the usable bytes are. */
    void setFull(boolean isFull) {
        full = isFull;
    }

    private <T> T decorate(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    resumed.join();
                    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(maxDelayNanos + 1));
                    if (method.getName().equals("getUsableBytes")) {
                        return usableBytes;
                    }
                    if (full && method.getName().equals("append")) {
                        throw new UncheckedIOException(new IOException("No space left on device"));
                    }
                    try {
                        Object result = method.invoke(target, arguments);
                        return result instanceof Storage.File file ? decorate(Storage.File.class, file) : result;
                    } catch (InvocationTargetException exception) {
                        throw exception.getTargetException();
                    }
                }));
    }
}

package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writer thread of a {@link WriteBehindStorage}, and the operations that the event loop has queued for it. An
 * operation's <em>offset</em> is the total size of all operations up to and including it.
 *
 * <p>Invariant: an operation starts only after all earlier ones have succeeded. One that fails with an I/O error is
 * retried, because its caller has already returned. A missing file or any other exception stops the process.
 * Meanwhile only the <em>early actions</em> of later operations run, so that deletions can free the space that it needs.
 */
final class WriteQueue implements AutoCloseable {
    /** Counts towards an operation's size. An operation holds under a quarter of this on the heap. */
    static final int OPERATION_OVERHEAD_BYTES = 1024;

    private static final Logger LOG = LoggerFactory.getLogger(WriteQueue.class);
    /** The period of retries and of measuring free space, and the longest delay of a write that nobody waits for. */
    private static final long POLL_NANOS = 100 * Timestamps.MILLISECOND;

    /** A writer that has had no operation for this long measures the free space only this often. */
    private static final long IDLE_NANOS = 10 * POLL_NANOS;

    /** The event loop does not wait for an operation that has run for this long. A slow disk completes each in far less. */
    private static final long STALL_NANOS = 10 * Timestamps.SECOND;

    private record Operation(long offset, Runnable action) {}

    private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
    private final Queue<Operation> earlyActions = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> callbacks = new ConcurrentLinkedQueue<>();
    private final AtomicLong submittedOffset = new AtomicLong();
    private final AtomicLong blockedNanos = new AtomicLong();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final Clock clock;
    private final Consumer<Throwable> failureHandler;
    private final Thread thread;
    private LongSupplier usableBytesSupplier = () -> 0;
    private long nextMeasurementNanos;
    private volatile long completedOffset;
    /** The offset at which the disk would be full. */
    private volatile long fullOffset;
    /** The error of the operation that is being retried, or that has ended the writer. */
    private volatile @Nullable Throwable error;

    /** When the writer counts as stalled. It moves this before each operation. */
    private volatile long stallDeadlineNanos = Long.MAX_VALUE;

    /** The last such deadline that the event loop has seen expired. A pause of the whole process also expires one. */
    private long expiredDeadlineNanos = Long.MIN_VALUE;

    private volatile @Nullable Thread waiter;
    private volatile boolean closing;
    private volatile boolean isIdle;

    WriteQueue(String name, Clock clock, Consumer<Throwable> failureHandler) {
        this.clock = clock;
        this.failureHandler = failureHandler;
        thread = Thread.ofPlatform().daemon().name(name + "-writer").unstarted(this::runUntilClosed);
    }

    void start(LongSupplier newUsableBytesSupplier) {
        usableBytesSupplier = newUsableBytesSupplier;
        measureUsableBytes();
        thread.start();
    }

    /** Returns the writer as the thread of the underlying storage. Its callbacks run ahead of queued operations. */
    StorageThread getStorageThread() {
        return new StorageThread(
                callback -> {
                    callbacks.add(callback);
                    wakeWriter();
                },
                failureHandler);
    }

    /** Queues an operation that writes {@code byteCount} bytes, and returns its offset. It never blocks. */
    long submit(int byteCount, Runnable action) {
        long offset = submittedOffset.addAndGet((long) byteCount + OPERATION_OVERHEAD_BYTES);
        operations.add(new Operation(offset, action));
        if (isIdle) {
            wakeWriter();
        }
        return offset;
    }

    /** Like the other overload. {@code earlyAction} runs at most once, before {@code action}, if an earlier operation is failing. */
    void submit(int byteCount, Runnable action, Runnable earlyAction) {
        earlyActions.add(new Operation(submit(byteCount, action), earlyAction));
    }

    /**
     * Runs {@code action} once, after all queued operations, and throws its I/O error. It blocks. If the action stalls, it returns, and the
     * action continues like any queued operation.
     */
    void runAndWait(int byteCount, Runnable action) {
        awaitOffset(getSubmittedOffset());
        CompletableFuture<Optional<UncheckedIOException>> outcome = new CompletableFuture<>();
        long offset = submit(byteCount, () -> {
            try {
                action.run();
            } catch (UncheckedIOException exception) {
                if (!outcome.complete(Optional.of(exception))) {
                    throw exception;
                }
            }
        });
        tryAwaitOffset(offset);
        outcome.complete(Optional.empty());
        outcome.resultNow().ifPresent(exception -> {
            throw exception;
        });
    }

    /** Blocks until the operations up to {@code offset} are complete. Throws if one of them is failing or has stalled. */
    void awaitOffset(long offset) {
        if (!tryAwaitOffset(offset)) {
            throw new UncheckedIOException(
                    "the disk has completed no write for " + Durations.formatDuration(STALL_NANOS),
                    new IOException("the disk is stalled"));
        }
    }

    /** Returns false if an operation has stalled. */
    private boolean tryAwaitOffset(long offset) {
        if (completedOffset >= offset) {
            return true;
        }
        long startNanos = clock.monotonicNanos();
        waiter = Thread.currentThread();
        wakeWriter();
        try {
            while (completedOffset < offset) {
                Throwable cause = error;
                if (cause != null) {
                    throw new UncheckedIOException("an earlier write is failing: " + cause, new IOException(cause));
                }
                long deadlineNanos = stallDeadlineNanos;
                if (deadlineNanos == expiredDeadlineNanos) {
                    return false;
                }
                if (clock.monotonicNanos() >= deadlineNanos) {
                    expiredDeadlineNanos = deadlineNanos;
                }
                LockSupport.parkNanos(POLL_NANOS);
            }
            return true;
        } finally {
            waiter = null;
            recordBlocking(startNanos);
        }
    }

    /** Counts the time since {@code startNanos} as time for which the event loop has waited for the disk. */
    void recordBlocking(long startNanos) {
        blockedNanos.addAndGet(clock.monotonicNanos() - startNanos);
    }

    void wakeWriter() {
        LockSupport.unpark(thread);
    }

    long getSubmittedOffset() {
        return submittedOffset.get();
    }

    long getCompletedOffset() {
        return completedOffset;
    }

    long getBlockedNanos() {
        return blockedNanos.get();
    }

    /** Returns whether the event loop has given up waiting for the operation that is still running. */
    boolean isStalled() {
        return stallDeadlineNanos == expiredDeadlineNanos;
    }

    boolean isFailing() {
        return error != null;
    }

    /** Returns the free space that remains after the queued operations, or 0 while one of them is failing. */
    long getUsableBytes() {
        return isFailing() ? 0 : Math.max(0, fullOffset - getSubmittedOffset());
    }

    /** Waits for the queued operations. From one that fails on, they are dropped, as by a kill. */
    @Override
    public void close() {
        closing = true;
        wakeWriter();
        termination.join();
    }

    private void runUntilClosed() {
        long lastOperationNanos = clock.monotonicNanos();
        try {
            while (!closing || !operations.isEmpty()) {
                stallDeadlineNanos = clock.monotonicNanos() + STALL_NANOS;
                for (Runnable callback = callbacks.poll(); callback != null; callback = callbacks.poll()) {
                    callback.run();
                }
                if (clock.monotonicNanos() - nextMeasurementNanos >= 0) {
                    measureUsableBytes();
                }
                // It is set before the queue is read, so that a later submission sees it.
                isIdle = clock.monotonicNanos() - lastOperationNanos > IDLE_NANOS;
                Operation operation = operations.peek();
                lastOperationNanos = operation == null ? lastOperationNanos : clock.monotonicNanos();
                if (operation != null && tryOperation(operation)) {
                    operations.remove();
                } else if (operation != null && closing) {
                    return;
                } else if (!closing) {
                    LockSupport.parkNanos(isIdle && operation == null ? IDLE_NANOS : POLL_NANOS);
                }
            }
        } catch (RuntimeException | Error fatalError) {
            failureHandler.accept(fatalError);
            error = fatalError;
        } finally {
            termination.complete(null);
        }
    }

    private boolean tryOperation(Operation operation) {
        try {
            operation.action().run();
        } catch (UncheckedIOException exception) {
            if (exception.getCause() instanceof NoSuchFileException) {
                throw exception;
            }
            if (error == null) {
                LOG.error("Refusing writes until this succeeds: {}: {}", exception.getMessage(), exception.getCause());
            }
            error = exception;
            runEarlyActions();
            return false;
        }
        if (error != null) {
            LOG.info("The failed write has succeeded");
            error = null;
        }
        completedOffset = operation.offset();
        for (Operation early = earlyActions.peek();
                early != null && early.offset() <= completedOffset;
                early = earlyActions.peek()) {
            earlyActions.remove();
        }
        LockSupport.unpark(waiter);
        return true;
    }

    private void runEarlyActions() {
        for (Operation early = earlyActions.poll(); early != null; early = earlyActions.poll()) {
            try {
                if (early.offset() > completedOffset) {
                    early.action().run();
                }
            } catch (UncheckedIOException exception) {
                LOG.debug("Leaving a failed early action to its operation: {}", exception.getMessage());
            }
        }
    }

    private void measureUsableBytes() {
        fullOffset = completedOffset + Math.min(usableBytesSupplier.getAsLong(), Long.MAX_VALUE / 2);
        nextMeasurementNanos = clock.monotonicNanos() + POLL_NANOS;
    }
}

package org.australis.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.client.source.SourceJournal;
import org.australis.client.source.SourceSender;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.runtime.LockedStorage;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Sends segments to one table, and resends each until it is acknowledged. Thread-safe. */
public final class Source implements AutoCloseable {
    private final ClientLoop loop;
    private final TableDefinition definition;
    private final Consumer<Object> closeListener;
    private final SourceQuota quota;
    private final @Nullable LockedStorage spoolStorage;
    private final @Nullable SourceJournal journal;
    private final SourceSender sender;
    private final AcknowledgementOrder acknowledgementOrder = new AcknowledgementOrder();
    private final CompletableFuture<Void> recoveryCompletion;

    /** Call it on the event loop. */
    Source(
            ClientLoop loop,
            Endpoint endpoint,
            TableDefinition definition,
            SourceOptions options,
            Consumer<Object> closeListener) {
        this.loop = loop;
        this.definition = definition;
        this.closeListener = closeListener;
        quota = new SourceQuota(loop, definition.name(), options.maxUnacknowledgedBytes());
        spoolStorage = options.spoolDirectory() == null ? null : loop.process().openStorage(options.spoolDirectory());
        journal = spoolStorage == null ? null : openJournal(spoolStorage, definition.name(), endpoint);
        sender = new SourceSender(
                endpoint,
                definition.name(),
                journal,
                options.holeListener(),
                options.pauseHandler(),
                options.rowAssertion());
        if (options.failsWithoutSpace()) {
            sender.failWithoutSpace();
        }
        List<CompletableFuture<Void>> recoveredSegments = new ArrayList<>();
        sender.visitPendingSegments((acknowledgement, byteCount) -> {
            recoveredSegments.add(Futures.recoverError(acknowledgement, AustralisException.Code.TRIMMED, _ -> {}));
            quota.addSegment(byteCount, loop.process().submit(() -> acknowledgement));
        });
        recoveryCompletion = loop.process()
                .submit(() -> CompletableFuture.allOf(recoveredSegments.toArray(CompletableFuture<?>[]::new)));
    }

    public TableDefinition getDefinition() {
        return definition;
    }

    /** Returns what the spool directory held when this source opened it. */
    public SourceJournal.Recovery getRecovery() {
        return journal == null ? SourceJournal.Recovery.NONE : journal.getRecovery();
    }

    /** Completes when every recovered segment has an outcome, and fails if one was refused. */
    public CompletableFuture<Void> getRecoveryCompletion() {
        return recoveryCompletion.copy();
    }

    /** Returns a row-at-a-time writer that begins at the start of a stream, or at its recovered boundary. */
    public StreamWriter openStream(String stream) {
        return new StreamWriter(this, stream, getRecovery().boundaries().getOrDefault(stream, Timestamps.BEGINNING));
    }

    /** Returns a row-at-a-time writer that resumes a stream at the boundary {@code from}. */
    public StreamWriter openStream(String stream, Instant from) {
        return new StreamWriter(this, stream, Timestamps.fromInstant(from));
    }

    /**
     * Sends all rows that {@code streams} have in {@code [from, to)}. Blocks while too many bytes are unacknowledged,
     * except on the client's event loop.
     *
     * @param from {@code Timestamps.BEGINNING} stands for the start of the streams
     * @param to {@code Timestamps.END} closes the streams
     * @param rows all columns of the table; the arrays must not be modified afterwards
     * @return completes on the event loop when every ingest member has synced the rows and the earlier segments of
     *     {@code streams} have an outcome, or fails with INVALID, NOT_FOUND
     *     or CONFLICT if they are refused. TRIMMED is no refusal: the span is committed, but a resend could not be compared.
     *     Cancelling it stops the resending.
     */
    public CompletableFuture<Void> send(List<String> streams, long from, long to, Batch rows) {
        List<String> streamNames = List.copyOf(streams);
        return submitSegment(streamNames, rows.estimateBytes(), () -> sender.send(streamNames, from, to, rows));
    }

    /** Like {@link #send}, but records {@code [from, to)} as abandoned: it is empty in the record, and the status lists it. */
    public CompletableFuture<Void> abandonSpan(List<String> streams, long from, long to) {
        List<String> streamNames = List.copyOf(streams);
        return submitSegment(streamNames, 0, () -> sender.abandonSpan(streamNames, from, to));
    }

    private CompletableFuture<Void> submitSegment(
            List<String> streamNames, long rowBytes, Supplier<CompletableFuture<Void>> submission) {
        return quota.runBelowLimits(() -> {
            Thread caller = Thread.currentThread();
            CompletableFuture<Void> acknowledgement = loop.process().submit(() -> {
                CompletableFuture<Void> outcome = submission.get();
                if (journal != null && outcome.isCompletedExceptionally()) {
                    quota.addSpoolFailure(caller, Futures.unwrapError(outcome.exceptionNow()));
                }
                return acknowledgementOrder.addSegment(streamNames, outcome);
            });
            quota.addSegment(rowBytes, acknowledgement);
            writeJournal(rowBytes, SourceJournal::syncSegments);
            return acknowledgement;
        });
    }

    /**
     * Stores rows that wait for a boundary in the spool directory, if there is one. They are not sent: after a crash,
     * {@link #getRecovery} returns them.
     */
    public void holdRows(Batch rows) {
        holdRows(rows, "", () -> {});
    }

    /**
     * Like {@link #holdRows(Batch)}, and atomically stores {@code cursor}, the position of the caller's input after {@code rows}.
     * {@code onDurable} runs on the event loop once both would survive a power loss, and so never without a spool directory.
     */
    public void holdRows(Batch rows, String cursor, Runnable onDurable) {
        quota.runBelowLimits(() -> writeJournal(
                rows.estimateBytes(),
                (target, callback) -> target.holdRows(rows, cursor, () -> {
                    onDurable.run();
                    callback.run();
                })));
    }

    /** Declares that every held row before {@code time} has been passed to {@link #send}. */
    public void releaseHeldRows(long time) {
        writeJournal(0, (target, callback) -> {
            target.releaseHeldRows(time);
            callback.run();
        });
    }

    /**
     * Waits until all earlier calls would survive a power loss. The failure of a segment that could not be spooled is
     * thrown like a refusal in {@link #flush}. Without a spool directory, this is {@link #flush}.
     */
    public void sync() {
        if (writeJournal(0, SourceJournal::sync)) {
            quota.waitForWrites();
        } else {
            flush();
        }
    }

    /**
     * Waits until a primary has compared each segment sent so far with its log. Unlike {@link #flush}, it needs no commit,
     * so it also returns during a split. The futures of the refused segments have failed by then.
     */
    public void waitForAdmissions() {
        loop.call(sender::collectAdmissions);
        // This task follows the callbacks of the last outcome.
        loop.await(loop.process().compute(() -> true));
    }

    /** Returns a future that completes when {@link #waitForAdmissions} would no longer wait for the segments sent so far. */
    public CompletableFuture<Void> collectAdmissions() {
        return loop.process().submit(sender::collectAdmissions);
    }

    /** Like {@link #send}, but only for tentative output: the rows are never committed, and are dropped if a member cannot take them at once. */
    public void offerSegment(List<String> streams, long from, long to, Batch rows) {
        List<String> streamNames = List.copyOf(streams);
        loop.await(loop.process().compute(() -> {
            sender.offerSegment(streamNames, from, to, rows);
            return true;
        }));
    }

    /** Returns the approximate size of the segments that are neither acknowledged nor refused. */
    public long getUnacknowledgedBytes() {
        return quota.getUnacknowledgedBytes();
    }

    /**
     * Waits until every segment sent before the call is acknowledged. A refusal is thrown at once by the next call of any
     * thread, and by the next call of the thread that sent the segment. Throws TRIMMED only once all other segments are acknowledged.
     */
    public void flush() {
        quota.waitForAcknowledgements();
    }

    /**
     * Fails the futures of the unacknowledged segments with UNAVAILABLE. Only a spool directory keeps these segments. It
     * does not close any stream.
     */
    @Override
    public void close() {
        if (!quota.markClosed()) {
            return;
        }
        loop.process().execute(() -> {
            try (LockedStorage _ = spoolStorage) {
                acknowledgementOrder.failDelayedSegments(new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "the source of table '" + definition.name()
                                + "' was closed before the acknowledgement of an earlier segment"));
                sender.close();
            }
        });
        closeListener.accept(this);
    }

    /** Runs {@code operation} on the loop, and counts it until it calls back. Returns false if there is no journal. */
    private boolean writeJournal(long rowBytes, BiConsumer<SourceJournal, Runnable> operation) {
        SourceJournal target = journal;
        if (target != null) {
            quota.addWrite(rowBytes, loop.process().submit(() -> {
                CompletableFuture<Void> completion = new CompletableFuture<>();
                operation.accept(target, () -> completion.complete(null));
                return completion;
            }));
        }
        return target != null;
    }

    private static SourceJournal openJournal(LockedStorage storage, String table, Endpoint endpoint) {
        try {
            return new SourceJournal(storage.getStorage(), table, endpoint.scheduler());
        } catch (RuntimeException exception) {
            storage.close();
            throw exception;
        }
    }
}

package org.australis.connectors.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.australis.connectors.ingest.CaptureDirectory.Description;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputContext;
import org.australis.connectors.input.RawLines;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.TextPosition;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/**
 * A pipe or a socket whose bytes go to a {@link ByteSpool} before anything else happens to them. The parser reads that spool, so
 * it may wait or fail without a loss, and another run can parse what this one leaves.
 */
final class Capture implements LiveInput, Closeable {
    /** Writes an input to a spool, and returns when its producer has ended it. */
    interface Receiver {
        void receiveBytes(ByteSpool spool) throws IOException;
    }

    final CaptureDirectory directory;
    final Description description;
    private final FileChannel lock;
    private final ByteSpool spool;
    private final Consumer<String> messages;
    private volatile boolean hasProducerEnded;

    private Capture(CaptureDirectory directory, FileChannel lock, Description description, Consumer<String> messages)
            throws IOException {
        this.directory = directory;
        this.lock = lock;
        this.description = description;
        this.messages = messages;
        spool = new ByteSpool(directory.path(), messages);
        hasProducerEnded = directory.hasFlag(CaptureDirectory.Flag.ENDED);
    }

    /** Opens the capture that an ended run has left of the same anonymous pipe, or else creates one below {@code root}. */
    static Capture openForWriting(Path root, String table, Description description, Consumer<String> messages)
            throws IOException {
        CaptureDirectory directory = null;
        for (CaptureDirectory other : CaptureDirectory.listExisting(List.of(root), table)) {
            Description earlier = description.pipeId() == null ? null : other.readDescription();
            directory = earlier != null && Objects.equals(description.pipeId(), earlier.pipeId()) ? other : directory;
        }
        FileChannel lock = directory == null ? null : directory.tryLock();
        if (directory == null || lock == null) {
            directory = CaptureDirectory.selectNew(root, table);
            lock = directory.createAndLock();
            directory.setFlag(CaptureDirectory.Flag.KEEPS_LINE_FEED, description.pipeId() != null);
        }
        directory.storeDescription(description);
        directory.setFlag(CaptureDirectory.Flag.FAILED, false);
        return new Capture(directory, lock, description, messages);
    }

    /** Returns null unless the run of {@code directory} has ended and no other has opened it. */
    static @Nullable Capture tryOpenEnded(
            CaptureDirectory directory, Description description, Consumer<String> messages) throws IOException {
        FileChannel lock = directory.tryLock();
        if (lock == null) {
            return null;
        }
        Capture capture = new Capture(directory, lock, description, messages);
        capture.stopReceiving();
        return capture;
    }

    void startReceiving(Receiver receiver) {
        spool.startSyncing();
        Thread.ofPlatform().daemon().name("input-receiver").start(() -> {
            try {
                receiver.receiveBytes(spool);
                recordProducerEnd();
            } catch (IOException exception) {
                spool.failReaders(exception);
            } catch (RuntimeException | Error failure) {
                spool.failReaders(new IOException("cannot read " + description.inputName(), failure));
            }
        });
    }

    /** Makes the input end with the bytes that are spooled. */
    synchronized void stopReceiving() throws IOException {
        spool.stopWriting();
    }

    /** Returns whether a run from {@code state} on would read bytes, or the end of the input. */
    boolean hasInputAfter(ReadState state) {
        return hasProducerEnded || !spool.listUnreadConnections(state).isEmpty();
    }

    /** Writes the lines after the stored cursor to {@code rejections}, and deletes the capture. */
    void rejectRemainingLines(RejectionLog rejections) throws IOException {
        stopReceiving();
        ReadState state = directory.readCursor().state();
        List<Long> connections = spool.listUnreadConnections(state);
        rejections.beginPass();
        for (long connection : connections) {
            TextPosition start = state.getPosition(connection);
            RawLines.rejectLines(
                    formatName(connection),
                    spool.openStream(connection, start.offset()),
                    start,
                    "an error has ended the input",
                    (lines, _) -> rejections.writeRejections(lines));
        }
        if (!connections.isEmpty()) {
            messages.accept("the lines of " + description.inputName() + " that an error has left unparsed are in "
                    + rejections.getPath());
        }
        deleteFiles();
    }

    void deleteFiles() throws IOException {
        stopReceiving();
        directory.deleteFiles();
    }

    @Override
    public Input openInput(ReadState start) {
        Input.Framing framing = switch (description.options().mode()) {
            case NAMED_PIPE -> Input.Framing.FOLLOWED;
            case CONNECTIONS, DATAGRAMS -> Input.Framing.SOCKET;
            default -> Input.Framing.PIPE;
        };
        TextPosition position = start.getPosition(RowChunk.NO_CONNECTION);
        int pass = spool.beginPass();
        Input.Content content = description.options().mode() == IngestOptions.Mode.CONNECTIONS
                ? (input, context) -> readConnections(input, context, start, pass)
                : (input, context) -> context.readText(
                        input, spool.openStream(RowChunk.NO_CONNECTION, position.offset(), pass), position, end -> end);
        return new Input(description.inputName(), description.filename(), content, framing);
    }

    @Override
    public boolean mayHaveUnreadBytes() {
        return spool.mayHaveUnreadBytes();
    }

    @Override
    public boolean hasPolledSince(long nanos) {
        return spool.hasPolledSince(nanos);
    }

    @Override
    public void recordBacklog() {
        spool.recordBacklog();
    }

    /** Only a TLS sender waits for the agent before each batch. It has a certificate, which tells it from a probe of the port. */
    @Override
    public void recordEmptyConnection() {
        if (description.inputName().startsWith("tls://")) {
            spool.recordBacklog();
        }
    }

    @Override
    public boolean isIdleSince(long connection, long nanos) {
        return spool.isIdleSince(connection, nanos);
    }

    @Override
    public long findDrainedOffset(long connection, long nanos) {
        return spool.findDrainedOffset(connection, nanos);
    }

    @Override
    public boolean hasConnectionAfter(long connection) {
        return spool.hasConnectionAfter(connection);
    }

    @Override
    public boolean hasProducerEnded() {
        return hasProducerEnded;
    }

    @Override
    public void releaseBytes(ReadState state) {
        spool.releaseBytes(state);
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            stopReceiving();
        }
    }

    /** The flag follows the sync, so that no later run takes a part of the bytes for the whole input. */
    private synchronized void recordProducerEnd() throws IOException {
        if (!spool.isStopped()) {
            hasProducerEnded = true;
            spool.stopWriting();
            directory.setFlag(CaptureDirectory.Flag.ENDED, true);
        }
    }

    /** Reads one connection per sender at a time, in the order of their arrival, so a sender that connects once per block cannot overtake itself. */
    private void readConnections(Input input, InputContext context, ReadState start, int pass) throws IOException {
        int senderCount = description.options().boundaries().senderCount();
        Semaphore permits = new Semaphore(senderCount);
        try {
            for (long number = waitForConnectionAfter(0, context);
                    number > 0;
                    number = waitForConnectionAfter(number, context)) {
                long connection = number;
                if (start.hasEnded(connection)) {
                    continue;
                }
                if (!permits.tryAcquire(2, TimeUnit.SECONDS)) {
                    messages.accept(
                            formatName(connection) + " waits until an earlier one ends; raise --senders to read both");
                    permits.acquire();
                }
                context.tasks().accept(() -> RowChunk.EMPTY.withConnection(connection, false));
                context.activity().addBusyThread();
                Thread.ofPlatform().daemon().name("input-parser").start(() -> {
                    try {
                        readConnection(
                                input.withName(formatName(connection)),
                                context,
                                connection,
                                start.getPosition(connection),
                                pass);
                    } catch (CancellationException _) {
                        // The reader is closed, so the run is ending.
                    } finally {
                        context.activity().removeBusyThread();
                        permits.release();
                    }
                });
            }
            permits.acquire(senderCount);
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while reading " + input.name());
        }
    }

    private long waitForConnectionAfter(long number, InputContext context) throws IOException {
        return context.activity().waitForInput(() -> spool.waitForConnectionAfter(number));
    }

    /** An error that would fail a whole file makes a bad row of each remaining line of the connection. */
    private void readConnection(
            Input input, InputContext sharedContext, long connection, TextPosition start, int pass) {
        InputContext context = new InputContext(
                sharedContext.rules(),
                sharedContext.activity(),
                task -> sharedContext.tasks().accept(() -> task.get().withConnection(connection, false)));
        AtomicReference<TextPosition> position = new AtomicReference<>(start);
        try {
            try {
                context.readText(
                        input,
                        spool.openStream(connection, start.offset(), pass),
                        start,
                        end -> position.updateAndGet(_ -> end));
            } catch (AustralisException exception) {
                TextPosition end = Objects.requireNonNull(position.get());
                RawLines.rejectLines(
                        input.name(),
                        spool.openStream(connection, end.offset(), pass),
                        end,
                        "the connection has an error (" + exception.getMessage() + ")",
                        (lines, linesEnd) ->
                                context.tasks().accept(() -> rejectLines(lines).withEndPosition(linesEnd)));
            }
            sharedContext.tasks().accept(() -> RowChunk.EMPTY.withConnection(connection, true));
        } catch (IOException exception) {
            sharedContext.tasks().accept(() -> {
                throw new UncheckedIOException(exception);
            });
        }
    }

    private static RowChunk rejectLines(List<Rejection> lines) {
        boolean hasLoss = lines.stream().anyMatch(line -> line.text().startsWith(Input.LOSS_PREFIX));
        return hasLoss ? RowChunk.createLoss(lines) : RowChunk.createRejected(lines);
    }

    private String formatName(long connection) {
        return (connection == RowChunk.NO_CONNECTION ? "" : "connection " + connection + " to ")
                + description.inputName();
    }
}

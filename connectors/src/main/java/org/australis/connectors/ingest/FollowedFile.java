package org.australis.connectors.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.connectors.input.GrowingFileStream;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputContext;
import org.australis.connectors.input.OpenFile;
import org.australis.connectors.input.RawLines;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.TextPosition;
import org.jspecify.annotations.Nullable;

/** The files that have one path, in sequence. The input ends before a file that may not be the direct successor, and fails at a truncation. */
final class FollowedFile implements LiveInput, Closeable {
    private final Path path;
    private final RotationWatcher watcher;

    /** The predecessor of the current file. The position of its channel is the end of what has been read. */
    private @Nullable FileChannel previousChannel;

    /** Where the reader has left that file. A later run reports the lines after it again. */
    private @Nullable TextPosition previousEnd;

    private TextPosition reportedEnd = TextPosition.START;

    FollowedFile(Path path, Consumer<String> messages) throws IOException {
        this.path = path;
        watcher = new RotationWatcher(path, messages);
    }

    /** Returns false if the file of {@code state} is gone or has changed. */
    boolean tryResume(ReadState state) throws IOException {
        return watcher.trySelectFile(state.getPosition(RowChunk.NO_CONNECTION));
    }

    /** Returns the state at the start of the current file. */
    ReadState createInitialState() throws IOException {
        return ReadState.createAt(
                TextPosition.START.withFingerprint(watcher.getCurrentFile().computeFingerprint(0)));
    }

    @Override
    public Input openInput(ReadState start) {
        return new Input(
                path.toString(),
                String.valueOf(path.getFileName()),
                (input, context) -> readFiles(input, context, start.getPosition(RowChunk.NO_CONNECTION)),
                Input.Framing.FOLLOWED);
    }

    @Override
    public boolean mayHaveUnreadBytes() {
        return watcher.hasLaterContent() || watcher.mayHaveMissedFile();
    }

    /** Returns the lines that a second writer has appended to the previous file. */
    @Override
    public synchronized List<Rejection> takeLosses() {
        List<Rejection> losses = new ArrayList<>();
        try {
            if (previousChannel != null && previousChannel.size() > previousChannel.position()) {
                RawLines.rejectLines(
                        "the predecessor of " + path,
                        Channels.newInputStream(previousChannel),
                        reportedEnd,
                        "the line was appended to a rotated file after the next file had content",
                        (lines, end) -> {
                            losses.addAll(lines);
                            reportedEnd = end;
                        });
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the predecessor of " + path, exception);
        }
        return losses;
    }

    @Override
    public boolean hasProducerEnded() {
        return false;
    }

    @Override
    public void close() throws IOException {
        try (watcher) {
            replacePreviousFile(null, TextPosition.START);
        }
    }

    private void readFiles(Input input, InputContext context, TextPosition firstStart) throws IOException {
        TextPosition start = firstStart;
        if (start.predecessor() != null) {
            replacePreviousFile(OpenFile.findRenamed(path, start.predecessor()), start.predecessor());
        }
        do {
            OpenFile file = watcher.getCurrentFile();
            GrowingFileStream stream = new GrowingFileStream(path, file, start, watcher::hasLaterContent);
            context.readText(
                    input, stream, start, end -> stream.addFingerprint(end).withPredecessor(previousEnd));
            start = stream.createSuccessorStart();
            watcher.removeCurrentFile();
            replacePreviousFile(file, stream.computeEndPosition());
        } while (watcher.getCurrentFile().verifyDirectSuccession());
    }

    private synchronized void replacePreviousFile(@Nullable OpenFile file, TextPosition end) throws IOException {
        try (FileChannel _ = previousChannel) {
            previousChannel = file == null ? null : file.channel.position(end.offset());
            previousEnd = end;
            reportedEnd = end;
        }
    }
}

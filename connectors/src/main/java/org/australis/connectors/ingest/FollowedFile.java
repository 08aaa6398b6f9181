package org.australis.connectors.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.connectors.follow.BreakException;
import org.australis.connectors.follow.GrowingFileStream;
import org.australis.connectors.follow.OpenFile;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputContext;
import org.australis.connectors.input.RawLines;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.TextPosition;
import org.jspecify.annotations.Nullable;

/** The files that have one path, in sequence. The input ends before a file that may not continue it, and fails at a later truncation. */
final class FollowedFile implements LiveInput, GrowingFileStream.Successors, Closeable {
    private final Path path;
    private final boolean isAppendOnly;
    private final RotationWatcher watcher;

    /** The reader holds it until it ends, which is after its run has closed it. */
    private final Object readerLock = new Object();

    /** The predecessor of the current file. It has been read up to {@link #reportedEnd}. */
    private @Nullable OpenFile previousFile;

    /** Where the reader has left that file. A later run reports the lines after it again. */
    private @Nullable TextPosition previousEnd;

    private volatile @Nullable GrowingFileStream currentStream;
    private TextPosition reportedEnd = TextPosition.START;
    private @Nullable StateFiles stateFiles;

    /** The cursor's position while that is the start of a file, and no record has been read. */
    private @Nullable TextPosition unidentifiedStart;

    /** The {@link TextPosition#formatText} that the current file has inherited. It also applies after a break. */
    private volatile String inheritedFormatText = "";

    /** Waits until {@code path} exists. {@code isAppendOnly} is the user's word that nothing truncates its files. */
    FollowedFile(Path path, boolean isAppendOnly, Consumer<String> messages) throws IOException, InterruptedException {
        this.path = path;
        this.isAppendOnly = isAppendOnly;
        watcher = new RotationWatcher(path, isAppendOnly, messages);
    }

    /** Sets where the first record's position is stored for a file whose cursor may have seen no row. */
    void setStateFiles(StateFiles files) {
        stateFiles = files;
    }

    /** Returns false if the file of {@code state} is gone or has changed. */
    boolean tryResume(ReadState state) throws IOException {
        TextPosition start = state.getPosition(RowChunk.NO_CONNECTION);
        for (Path copy : stateFiles == null ? List.<Path>of() : stateFiles.listCopies(formatSuffix(start))) {
            TextPosition firstRecordEnd = StateFiles.readFile(copy, TextPosition.class);
            if (firstRecordEnd != null && watcher.trySelectFile(firstRecordEnd)) {
                return true;
            }
        }
        return watcher.trySelectFile(start);
    }

    /** Returns false unless the current file is that of {@code state}, and no break since the start precedes it. It selects no other. */
    boolean tryRestartAt(ReadState state) throws IOException {
        TextPosition start = state.getPosition(RowChunk.NO_CONNECTION);
        return !watcher.missedFileWhileWaiting && watcher.getCurrentFile().tryResumeAt(start);
    }

    /** Takes the current content as the start of the input, as a command that is launched now would, unless it has waited for the file. */
    void forgetEarlierWrites() throws IOException {
        if (watcher.hasWaitedForFile) {
            return;
        }
        OpenFile file = watcher.getCurrentFile();
        boolean _ = file.verifyStart();
        file.setFollowsBreak(false);
    }

    /** Returns the state at the start of the current file. It waits for the end of a closed reader, which may still select the next file. */
    ReadState createInitialState() throws IOException {
        synchronized (readerLock) {
            String fingerprint = watcher.getCurrentFile().computeFingerprint(0);
            return ReadState.createAt(new TextPosition(0, 0, inheritedFormatText, fingerprint));
        }
    }

    @Override
    public Input openInput(ReadState start) {
        return new Input(
                path.toString(),
                String.valueOf(path.getFileName()),
                (input, context) -> {
                    synchronized (readerLock) {
                        readFiles(input, context, start.getPosition(RowChunk.NO_CONNECTION));
                    }
                },
                Input.Framing.FOLLOWED);
    }

    @Override
    public boolean hasPolledSince(long nanos) {
        GrowingFileStream stream = currentStream;
        return stream != null && stream.hasReachedEndSince(nanos);
    }

    @Override
    public boolean mayHaveUnreadBytes() {
        return watcher.hasLaterContent()
                || watcher.mayHaveMissedFile()
                || watcher.getCurrentFile().needsRowCheck();
    }

    /** Returns the lines that a second writer has appended to the previous file. */
    @Override
    public synchronized List<Rejection> takeLosses() {
        List<Rejection> losses = new ArrayList<>();
        try {
            if (previousFile != null && previousFile.readSize() > reportedEnd.offset()) {
                RawLines.rejectLines(
                        "the predecessor of " + path,
                        previousFile.openStream(reportedEnd.offset(), Long.MAX_VALUE, () -> false),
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
    public boolean hasLaterContent() {
        return watcher.hasLaterContent();
    }

    @Override
    public OpenFile getNextFile() {
        return watcher.getNextFile();
    }

    @Override
    public void selectNextFile(TextPosition end) throws IOException {
        OpenFile file = watcher.removeCurrentFile();
        replacePreviousFile(file, end);
        if (file.identity.equals(watcher.getCurrentFile().identity)) {
            replacePreviousFile(null, TextPosition.START);
        }
    }

    @Override
    public void close() throws IOException {
        try (watcher) {
            replacePreviousFile(null, TextPosition.START);
        }
    }

    private void readFiles(Input input, InputContext context, TextPosition firstStart) throws IOException {
        if (Thread.currentThread().isInterrupted()) {
            throw new InterruptedIOException("the reader of " + path + " was closed before it started");
        }
        TextPosition start = firstStart;
        unidentifiedStart = start.offset() > 0 ? null : start;
        if (start.predecessor() != null) {
            replacePreviousFile(OpenFile.findRenamed(path, start.predecessor()), start.predecessor());
        }
        while (true) {
            GrowingFileStream stream =
                    new GrowingFileStream(path, watcher.getCurrentFile(), start, input, context, this);
            if (start.offset() == 0) {
                inheritedFormatText = start.formatText();
            } else if (!isAppendOnly && !stream.hasIdentifyingPrefix()) {
                inheritedFormatText = stream.createSuccessorStart().formatText();
                return;
            }
            currentStream = stream;
            try {
                context.readText(input, stream, start, end -> completePosition(stream.addFingerprint(end)));
            } catch (BreakException _) {
                // The next input begins with this file, after a gap.
                watcher.getCurrentFile().setFollowsBreak(false);
                return;
            }
            unidentifiedStart = null;
            start = stream.createSuccessorStart();
            if (stream.isRepeatedBy(getNextFile())) {
                getNextFile().setFollowsBreak(true);
            }
            selectNextFile(stream.computeEndPosition());
        }
    }

    /** The run may wait for the cluster before it stores a cursor after the first record. */
    private TextPosition completePosition(TextPosition end) {
        if (unidentifiedStart != null && stateFiles != null) {
            stateFiles
                    .listWritablePaths(formatSuffix(unidentifiedStart))
                    .forEach(copy -> StateFiles.replaceFile(copy, end));
        }
        unidentifiedStart = null;
        return end.withPredecessor(previousEnd);
    }

    private static String formatSuffix(TextPosition start) {
        return "first-record-" + StateFiles.computeDigest(start.fingerprint()) + ".v1.json";
    }

    private synchronized void replacePreviousFile(@Nullable OpenFile file, TextPosition end) throws IOException {
        try (OpenFile _ = previousFile) {
            previousFile = file;
            previousEnd = end;
            reportedEnd = end;
        }
    }
}

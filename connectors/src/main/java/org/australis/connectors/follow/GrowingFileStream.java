package org.australis.connectors.follow;

import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputContext;
import org.australis.connectors.input.TextPosition;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** Reads a file that another process appends to, until that writer has left it. It fails if the file is truncated or rewritten,
 * and throws {@link BreakException} if that may have happened before its first record. */
public final class GrowingFileStream extends InputStream {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int MIN_REPEATED_TIME_COUNT = 3;
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** The files that have had the path after the one that is being read. */
    public interface Successors {
        /** Returns whether one has content, which shows that the writer has left the current file. */
        boolean hasLaterContent();

        OpenFile getNextFile();

        /** Makes the next file current. The previous one was read up to {@code end}. */
        void selectNextFile(TextPosition end) throws IOException;
    }

    private final Path path;
    private OpenFile file;
    private final Successors successors;
    private final RowProbe probe;
    private long offset;

    /** When the last read that has found the end of the file began. */
    private volatile @Nullable Long endReadNanos;

    private TextPosition lastPosition;

    /** The last bytes that were read. A file that is rewritten to at least its former size differs only in content. */
    private byte[] tail;

    /** {@code file} has or has had {@code path}. */
    public GrowingFileStream(
            Path path, OpenFile file, TextPosition start, Input input, InputContext context, Successors successors)
            throws IOException {
        this.path = path;
        this.successors = successors;
        this.file = file;
        probe = new RowProbe(input, context);
        offset = start.offset();
        lastPosition = start;
        tail = file.readBytesBefore(offset);
        if (offset > 0 && !file.computeFingerprint(offset).equals(start.fingerprint())) {
            throw createTruncationError();
        } else if (offset > 0) {
            file.resumeAfterRecord();
        }
    }

    /** Returns false if a writer may have repeated all bytes before the start after a truncation. Call it before the first read. */
    public boolean hasIdentifyingPrefix() {
        return probe.hasTimeBefore(file, offset, lastPosition.formatText());
    }

    public TextPosition computeEndPosition() throws IOException {
        return new TextPosition(offset, lastPosition.lineCount(), "", file.computeFingerprint(offset));
    }

    @Override
    public int available() throws IOException {
        return Math.clamp(file.readSize() - offset, 0, Integer.MAX_VALUE);
    }

    @Override
    public int read() {
        throw new UnsupportedOperationException("the file is read in blocks");
    }

    @Override
    public int read(byte[] buffer, int bufferOffset, int length) throws IOException {
        while (true) {
            long startNanos = System.nanoTime();
            // The check precedes the read, so that the file is read to its end.
            boolean isLastRead = successors.hasLaterContent();
            int count = file.readBytes(offset, buffer, bufferOffset, length);
            if (!file.verifyStart()) {
                throw new BreakException(path);
            }
            boolean isContinuous = file.verifySeenRow(end -> probe.hasRowBefore(file, end, lastPosition.formatText()));
            file.skipWriterListings(() -> probe.hasRowBefore(file, offset, lastPosition.formatText()));
            requireUnchangedTail();
            if (!isContinuous) {
                throw new BreakException(path);
            }
            if (count >= 0) {
                appendTail(buffer, bufferOffset, count);
            } else if (isLastRead && tryContinueInCopy()) {
                continue;
            }
            if (count >= 0 || isLastRead) {
                return count;
            }
            endReadNanos = startNanos;
            try {
                Thread.sleep(POLL_INTERVAL);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while following " + path);
            }
        }
    }

    /** Returns whether every byte that the file had at {@code nanos} was returned before the current read. */
    public boolean hasReachedEndSince(long nanos) {
        Long readNanos = endReadNanos;
        return readNanos != null && readNanos - nanos >= 0;
    }

    /** Returns {@code position} with the fingerprint of the bytes that were read before it. */
    public TextPosition addFingerprint(TextPosition position) {
        if (!file.tryPassRecord()) {
            throw new BreakException(path);
        }
        try {
            lastPosition = position.withFingerprint(file.computeFingerprint(position.offset()));
            requireUnchangedTail();
            return lastPosition;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + path, exception);
        }
    }

    /**
     * A writer that reopens the path need not repeat its header, which this file may have inherited itself. After title lines,
     * the next file is expected to have them too.
     */
    public TextPosition createSuccessorStart() throws IOException {
        String head = new String(file.readBytesBefore(OpenFile.SAMPLE_BYTES), StandardCharsets.UTF_8);
        int firstLineIndex = head.startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length() : 0;
        return head.indexOf(lastPosition.formatText()) <= firstLineIndex
                ? new TextPosition(0, 0, lastPosition.formatText(), "")
                : TextPosition.START;
    }

    /**
     * Returns whether {@code successor} is a rewritten copy of this file: it begins with the same row or the same sequence of
     * times, or has two different rows of this file near its start or end. One equal row may be a second event with the same values.
     */
    public boolean isRepeatedBy(OpenFile successor) throws IOException {
        List<String> head = file.readLinesBefore(Math.min(offset, OpenFile.LINE_SAMPLE_BYTES));
        List<String> newHead = successor.readLinesBefore(OpenFile.LINE_SAMPLE_BYTES);
        int prefixLength = Arrays.mismatch(head.toArray(), newHead.toArray());
        Set<String> lines = new HashSet<>(head);
        lines.addAll(file.readLinesBefore(offset));
        String formatText = lastPosition.formatText();
        List<String> sharedLines = Stream.concat(
                        newHead.stream(), successor.readLinesBefore(successor.readSize()).stream())
                .filter(lines::remove)
                .toList();
        return !probe.listRowTimes(prefixLength < 0 ? head : head.subList(0, prefixLength), formatText)
                        .isEmpty()
                || probe.listRowTimes(sharedLines, formatText).size() > 1
                || haveSameStart(probe.listRowTimes(head, formatText), probe.listRowTimes(newHead, formatText));
    }

    /** A rotation may separate rows of one or two equal times, so the common prefix needs {@link #MIN_REPEATED_TIME_COUNT} distinct ones. */
    private static boolean haveSameStart(LongList times, LongList newTimes) {
        int mismatchIndex = Arrays.mismatch(times.toLongArray(), newTimes.toLongArray());
        return times.longStream()
                        .limit(mismatchIndex < 0 ? times.size() : mismatchIndex)
                        .distinct()
                        .count()
                >= MIN_REPEATED_TIME_COUNT;
    }

    /** A next file that begins with all bytes that were read replaces this one without an end of the input, since a record may be incomplete. */
    private boolean tryContinueInCopy() throws IOException {
        OpenFile copy = successors.getNextFile();
        if (!file.computeChecksum(offset).equals(copy.computeChecksum(offset))
                || !probe.hasTimeBefore(file, offset, lastPosition.formatText())) {
            return false;
        }
        successors.selectNextFile(computeEndPosition());
        copy.resumeAfterRecord();
        file = copy;
        return true;
    }

    private void requireUnchangedTail() throws IOException {
        if (!Arrays.equals(tail, file.readBytesBefore(offset))) {
            throw createTruncationError();
        }
    }

    private AustralisException createTruncationError() {
        return new AustralisException(
                AustralisException.Code.NOT_FOUND,
                path + " was truncated or rewritten after " + offset
                        + " bytes. Run the command again to continue with the new content, after a gap");
    }

    private void appendTail(byte[] buffer, int bufferOffset, int count) {
        int newByteCount = Math.min(count, OpenFile.SAMPLE_BYTES);
        int oldByteCount = Math.min(tail.length, OpenFile.SAMPLE_BYTES - newByteCount);
        tail = ByteBuffer.allocate(oldByteCount + newByteCount)
                .put(tail, tail.length - oldByteCount, oldByteCount)
                .put(buffer, bufferOffset + count - newByteCount, newByteCount)
                .array();
        offset += count;
    }
}

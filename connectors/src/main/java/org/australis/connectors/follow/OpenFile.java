package org.australis.connectors.follow;

import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.australis.connectors.input.TextPosition;
import org.jspecify.annotations.Nullable;

/** A file that has had a followed path. It stays readable after a rename or a deletion. Thread-safe. */
public final class OpenFile implements Closeable {
    static final int SAMPLE_BYTES = 4096;
    static final int LINE_SAMPLE_BYTES = 1 << 20;
    private static final String TIME_SEPARATOR = " bytes at ";
    private static final Pattern START_FINGERPRINT =
            Pattern.compile("\\d+ (?<length>\\d+)" + TIME_SEPARATOR + "-?\\d+ (?<checksum>\\w+)");
    private static final long NO_LENGTH = Long.MAX_VALUE;
    private static final int MAX_LINK_COUNT = 40;

    /** A {@link FileChannel} would be closed by the interruption of a reader, which the file outlives. */
    private final RandomAccessFile content;

    public final FileIdentity identity;
    private final Path path;

    /** Null unless the agent watches for truncations of this file. */
    private @Nullable PathEvents events;

    private WriteHistory writes = new WriteHistory();
    private boolean followsBreak;
    private boolean hasPosition;
    private boolean hasIdentifyingRow;
    /** Whether {@link #verifyStart} has searched all processes since the last {@link #skipWriterListings}. */
    private boolean hasListedWriters;

    /** The size at the last call of {@link #verifyStart}, and the checksum of those bytes. */
    private long seenLength;

    private String seenChecksum = "0";

    /** The number of bytes that were seen before a possible truncation. Only a row among them rules it out. */
    private long unverifiedLength = NO_LENGTH;

    private OpenFile(RandomAccessFile content, FileIdentity identity, Path path) {
        this.content = content;
        this.identity = identity;
        this.path = path;
    }

    public long readSize() throws IOException {
        synchronized (content) {
            return content.length();
        }
    }

    /** Reads at {@code offset}, and returns the number of bytes, or -1 at the end of the file. */
    int readBytes(long offset, byte[] buffer, int bufferOffset, int length) throws IOException {
        synchronized (content) {
            content.seek(offset);
            return content.read(buffer, bufferOffset, length);
        }
    }

    /** Returns the bytes in {@code [startOffset, endOffset)}, or fewer once {@code isDone}. Closing the stream leaves the file open. */
    public InputStream openStream(long startOffset, long endOffset, BooleanSupplier isDone) {
        return new InputStream() {
            private long offset = startOffset;

            // No read blocks, so the parser must not report the input as idle.
            @Override
            public int available() {
                return 1;
            }

            @Override
            public int read() {
                throw new UnsupportedOperationException("the file is read in blocks");
            }

            @Override
            public int read(byte[] buffer, int bufferOffset, int length) throws IOException {
                if (offset == endOffset || isDone.getAsBoolean()) {
                    return -1;
                }
                int count = readBytes(offset, buffer, bufferOffset, (int) Math.min(length, endOffset - offset));
                offset += Math.max(count, 0);
                return count;
            }
        };
    }

    @Override
    public void close() throws IOException {
        synchronized (content) {
            content.close();
        }
    }

    /** Makes {@link #verifyStart} consider {@code history}, which {@code source} records. */
    public synchronized void watchWrites(PathEvents source, WriteHistory history) {
        events = source;
        writes = history;
    }

    /** Sets whether bytes that no open file has may have had the path before the first byte of this file. */
    public synchronized void setFollowsBreak(boolean newFollowsBreak) {
        followsBreak = newFollowsBreak;
        hasPosition = false;
        unverifiedLength = NO_LENGTH;
    }

    /** Makes the bytes before a stored position identify the content. */
    synchronized void resumeAfterRecord() {
        setFollowsBreak(false);
        hasPosition = true;
        hasIdentifyingRow = true;
    }

    /** Returns false if the file follows a break. Otherwise the bytes before the reader's position show any later truncation. */
    synchronized boolean tryPassRecord() {
        hasPosition = !followsBreak;
        return hasPosition;
    }

    /**
     * Returns false if bytes may be missing before the first byte of this file: another file may have had the path, or this one
     * may have been truncated. Until a row identifies the content, only the events show a truncation. Whether the seen bytes
     * have a row is left to {@link #verifySeenRow}, since only the reader has the parser.
     */
    public synchronized boolean verifyStart() throws IOException {
        if (!hasIdentifyingRow) {
            long earlierLength = seenLength;
            String earlierChecksum = seenChecksum;
            long writeCount = writes.getWriteCount();
            seenLength = readSize();
            seenChecksum = computeChecksum(seenLength);
            followsBreak |= !hasPosition && !earlierChecksum.equals(computeChecksum(earlierLength));
            if (events != null) {
                events.readEvents();
                if (writes.hasWriteAfterOpen()) {
                    hasListedWriters = true;
                    if (FileWriters.hasOverwritingSecondWriter(path)) {
                        writes.recordRewrite();
                    }
                    // A writer may have closed the file before the listing.
                    events.readEvents();
                }
                followsBreak |= writes.recordRead(writeCount, seenLength == 0) && !tryDeferToParser(earlierLength);
            }
        }
        return !followsBreak;
    }

    /** Returns whether a possible truncation awaits {@link #verifySeenRow}. */
    public synchronized boolean needsRowCheck() {
        return unverifiedLength != NO_LENGTH;
    }

    /**
     * Returns false if the file may have been truncated when the seen bytes had no row, since a writer may repeat any other line.
     *
     * @param hasRowBefore whether the parser finds a row before an offset; it is called without the lock
     */
    boolean verifySeenRow(LongPredicate hasRowBefore) {
        long length;
        synchronized (this) {
            length = unverifiedLength;
        }
        if (length == NO_LENGTH) {
            return true;
        }
        boolean hasRow = hasRowBefore.test(length);
        synchronized (this) {
            hasIdentifyingRow = hasRow;
            followsBreak |= !hasRow;
            unverifiedLength = NO_LENGTH;
        }
        return hasRow;
    }

    /** Ends the checks of {@link #verifyStart}, if one was expensive and the reader's bytes have a row. {@code hasReadRow} is called without the lock. */
    void skipWriterListings(BooleanSupplier hasReadRow) {
        synchronized (this) {
            if (!hasListedWriters) {
                return;
            }
            hasListedWriters = false;
        }
        boolean hasRow = hasReadRow.getAsBoolean();
        synchronized (this) {
            hasIdentifyingRow |= hasRow;
        }
    }

    /** Returns false if the first {@code length} bytes are unread and too few for a header and a row, which is a break at once. */
    private synchronized boolean tryDeferToParser(long length) throws IOException {
        byte[] head = readBytesBefore(Math.min(length, SAMPLE_BYTES));
        long lineCount = IntStream.range(0, head.length)
                .filter(index -> head[index] == '\n')
                .count();
        boolean mayHaveRow = hasPosition || lineCount >= 2 || head.length == SAMPLE_BYTES;
        if (mayHaveRow) {
            unverifiedLength = Math.min(unverifiedLength, length);
        }
        return mayHaveRow;
    }

    /** Returns null if {@code path} has no file, or changes meanwhile. */
    public static @Nullable OpenFile tryOpen(Path path) throws IOException {
        FileIdentity identity = FileIdentity.readIdentity(path);
        try {
            if (!Files.readAttributes(path, BasicFileAttributes.class).isRegularFile()) {
                throw new IOException(
                        path + " is not a regular file; a named pipe must exist before the command starts");
            }
            RandomAccessFile content = new RandomAccessFile(path.toFile(), "r");
            if (identity != null && identity.equals(FileIdentity.readIdentity(path))) {
                return new OpenFile(content, identity, path);
            }
            content.close();
            return null;
        } catch (FileNotFoundException _) {
            // It stands for any error. This call throws the specific one, unless the path has changed.
            try (FileChannel _ = FileChannel.open(path)) {
                return null;
            } catch (NoSuchFileException _) {
                return null;
            }
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** Returns the absolute path that {@code path} names after any symbolic links. No file need have it. */
    static Path resolveLinks(Path path) throws IOException {
        Path target = path.toAbsolutePath();
        for (int count = 0; count < MAX_LINK_COUNT && Files.isSymbolicLink(target); count++) {
            target = target.resolveSibling(Files.readSymbolicLink(target));
        }
        return target;
    }

    /** Returns the file of {@code position} if the directory of {@code path} has it under any name, or else null. */
    public static @Nullable OpenFile findRenamed(Path path, TextPosition position) throws IOException {
        Path directory = resolveLinks(path).resolveSibling(".");
        for (String name : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
            Path entry = directory.resolve(name);
            FileIdentity identity = FileIdentity.readIdentity(entry, LinkOption.NOFOLLOW_LINKS);
            boolean hasInode = identity != null && position.fingerprint().startsWith(identity.inode() + " ");
            OpenFile file = hasInode && Files.isRegularFile(entry) ? tryOpen(entry) : null;
            if (file != null && file.tryResumeAt(position)) {
                return file;
            } else if (file != null) {
                file.close();
            }
        }
        return null;
    }

    /** Returns whether this is the file of {@code position}. At offset 0 of a file that was written since, {@link #verifySeenRow} decides later. */
    public boolean tryResumeAt(TextPosition position) throws IOException {
        if (computeFingerprint(position.offset()).equals(position.fingerprint())) {
            return true;
        }
        Matcher start = START_FINGERPRINT.matcher(position.fingerprint());
        if (!position.fingerprint().startsWith(identity.inode() + " ") || !start.matches()) {
            return false;
        }
        long length = Long.parseLong(start.group("length"));
        return computeChecksum(length).equals(start.group("checksum")) && tryDeferToParser(length);
    }

    /**
     * Returns the inode, which may be reused, and a checksum of the bytes before {@code offset}. At offset 0, it has the size,
     * the modification time and the checksum of the whole content instead.
     */
    public String computeFingerprint(long offset) throws IOException {
        if (offset > 0) {
            return identity.inode() + " " + computeChecksum(offset);
        }
        long time = path.toFile().lastModified();
        long size = readSize();
        return identity.inode() + " " + size + TIME_SEPARATOR + time + " " + computeChecksum(size);
    }

    /** Covers the first and the last {@link #SAMPLE_BYTES} bytes before {@code offset}. */
    String computeChecksum(long offset) throws IOException {
        CRC32C checksum = new CRC32C();
        checksum.update(readBytesBefore(Math.min(offset, SAMPLE_BYTES)));
        checksum.update(readBytesBefore(offset));
        return Long.toHexString(checksum.getValue());
    }

    /** Returns up to {@link #SAMPLE_BYTES} bytes, and fewer if the file ends before {@code offset}. */
    byte[] readBytesBefore(long offset) throws IOException {
        return readBytesBefore(offset, SAMPLE_BYTES);
    }

    /** Returns the lines of the {@link #LINE_SAMPLE_BYTES} before {@code offset}. The first and the last may be incomplete. */
    List<String> readLinesBefore(long offset) throws IOException {
        return new String(readBytesBefore(offset, LINE_SAMPLE_BYTES), StandardCharsets.UTF_8)
                .lines()
                .toList();
    }

    private byte[] readBytesBefore(long offset, int maxLength) throws IOException {
        int length = (int) Math.min(offset, maxLength);
        return openStream(offset - length, offset, () -> false).readNBytes(length);
    }
}

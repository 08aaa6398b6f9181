package org.australis.connectors.input;

import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * Reads a file that another process appends to. It fails if the file is truncated or replaced. For a named pipe, one read
 * returns -1 after the bytes of each writer, as it does after the unterminated last line of a rotated file.
 */
final class GrowingFileStream extends FilterInputStream {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_TAIL_BYTES = 4096;

    private final Path path;
    private final BasicFileAttributes initialAttributes;
    /** Gets {@link #pathMillis}. */
    private final LongPredicate hasRotatedSuccessor;
    /** When the file was last seen at the path. */
    private long pathMillis = Long.MIN_VALUE;
    /** Its modification time at {@link #pathMillis}, by the clock of the file system. */
    private long pathModificationMillis = Long.MIN_VALUE;

    private long position;
    private long writerEndPosition;
    /** The last bytes that were read. A file that is rewritten to at least its former size differs only in content. */
    private byte[] tail = {};

    /** {@code stream} reads {@code path}. */
    GrowingFileStream(Path path, InputStream stream) throws IOException {
        this(path, stream, Files.readAttributes(path, BasicFileAttributes.class), _ -> false);
    }

    /** {@code stream} reads the file of {@code initialAttributes}, which {@code path} names or has named. */
    GrowingFileStream(
            Path path, InputStream stream, BasicFileAttributes initialAttributes, LongPredicate hasRotatedSuccessor) {
        super(stream);
        this.hasRotatedSuccessor = hasRotatedSuccessor;
        this.path = path;
        this.initialAttributes = initialAttributes;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        while (true) {
            // The check precedes the read, so that the old file is read to its end.
            boolean isReplaced = isReplaced();
            int count = in.read(buffer, offset, length);
            boolean hasEnded = count < 0 && isReplaced;
            if (isTruncated()) {
                throw new ReplacedFileException(path, position);
            }
            if (hasEnded && !hasUnterminatedLine()) {
                throw new ReplacedFileException(path, position, true, Math.min(pathMillis, pathModificationMillis));
            }
            if (count >= 0) {
                appendTail(buffer, offset, count);
                return count;
            }
            if (hasEnded || (!initialAttributes.isRegularFile() && position > writerEndPosition)) {
                writerEndPosition = position;
                return -1;
            }
            try {
                Thread.sleep(POLL_INTERVAL);
            } catch (InterruptedException exception) {
                throw new InterruptedIOException("interrupted while following " + path);
            }
        }
    }

    private boolean hasUnterminatedLine() {
        return position > writerEndPosition && tail[tail.length - 1] != '\n' && tail[tail.length - 1] != '\r';
    }

    /** After a rotation, the writer appends to the old file until it reopens the path, so an empty successor does not count. */
    private boolean isReplaced() throws IOException {
        long nowMillis = System.currentTimeMillis();
        try {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            if (Objects.equals(attributes.fileKey(), initialAttributes.fileKey())) {
                pathMillis = nowMillis;
                pathModificationMillis = attributes.lastModifiedTime().toMillis();
                return false;
            }
            return attributes.size() > 0 || !attributes.isRegularFile() || hasRotatedSuccessor.test(pathMillis);
        } catch (NoSuchFileException _) {
            return hasRotatedSuccessor.test(pathMillis);
        }
    }

    private boolean isTruncated() throws IOException {
        if (!initialAttributes.isRegularFile() || !(in instanceof FileInputStream file)) {
            return false;
        }
        ByteBuffer currentTail = ByteBuffer.allocate(tail.length);
        while (currentTail.hasRemaining()) {
            if (file.getChannel().read(currentTail, position - currentTail.remaining()) < 0) {
                return true;
            }
        }
        return !Arrays.equals(currentTail.array(), tail);
    }

    private void appendTail(byte[] buffer, int offset, int count) {
        int newByteCount = Math.min(count, MAX_TAIL_BYTES);
        int oldByteCount = Math.min(tail.length, MAX_TAIL_BYTES - newByteCount);
        tail = ByteBuffer.allocate(oldByteCount + newByteCount)
                .put(tail, tail.length - oldByteCount, oldByteCount)
                .put(buffer, offset + count - newByteCount, newByteCount)
                .array();
        position += count;
    }
}

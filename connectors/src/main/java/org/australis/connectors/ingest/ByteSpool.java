package org.australis.connectors.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.listen.ByteSink;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;

/**
 * The unparsed bytes of a pipe or of each connection of a socket, in files {@code CONNECTION-OFFSET.raw}. They survive a kill at
 * once, and a power loss after {@link #SYNC_INTERVAL}. Each connection has one writing and one reading thread.
 */
final class ByteSpool implements ByteSink {
    private static final long MAX_FILE_BYTES = 8 << 20;
    private static final long MAX_UNREAD_BYTES = 256 << 20;
    private static final Duration SYNC_INTERVAL = Duration.ofMillis(100);
    private static final Pattern FILE_NAME = Pattern.compile("(\\d+)-(\\d+)\\.raw");

    /** Writes to an existing file, and returns the number of bytes written. */
    interface FileWrite {
        int writeBytes(Path file, long offset) throws IOException;
    }

    private static final class Connection {
        final NavigableSet<Long> fileOffsets = new TreeSet<>();
        long size;
        long readOffset;

        /** The reader has passed on the bytes before this offset, since it has asked for more at {@link #consumedNanos}. */
        long consumedOffset;

        long consumedNanos = System.nanoTime();
        /** The size at {@link #drainNanos}, when no byte was waiting for the listener; or -1. */
        long drainedSize = -1;

        long drainNanos;
        boolean hasEnded;
    }

    private final Path directory;
    private final Consumer<String> messages;
    private final NavigableMap<Long, Connection> connections = new TreeMap<>();
    private final Set<Path> unsyncedFiles = new LinkedHashSet<>();

    private final SenderDelay senderDelay = new SenderDelay(System.nanoTime());
    private final Object syncLock = new Object();
    private long connectionCount;
    private long unreadByteCount;
    private int activeWriteCount;
    private int currentPass;
    private long pollNanos = System.nanoTime();
    private boolean isWriterBlocked;
    private boolean isStopped;
    private @Nullable IOException failure;

    /** Opens the files that {@code directory} has. */
    ByteSpool(Path directory, Consumer<String> messages) throws IOException {
        this.directory = directory;
        this.messages = messages;
        connections.put(RowChunk.NO_CONNECTION, new Connection());
        for (Path file : StateFiles.listDirectory(directory)) {
            Matcher name = FILE_NAME.matcher(String.valueOf(file.getFileName()));
            if (name.matches()) {
                connections
                        .computeIfAbsent(Long.parseLong(name.group(1)), _ -> new Connection())
                        .fileOffsets
                        .add(Long.parseLong(name.group(2)));
            }
        }
        for (Map.Entry<Long, Connection> entry : connections.entrySet()) {
            Connection connection = entry.getValue();
            if (!connection.fileOffsets.isEmpty()) {
                connection.size = connection.fileOffsets.last()
                        + Files.size(getPath(entry.getKey(), connection.fileOffsets.last()));
                connection.readOffset = connection.fileOffsets.first();
                unreadByteCount += connection.size - connection.readOffset;
            }
        }
    }

    /** Syncs the files periodically, until {@link #stopWriting}. */
    void startSyncing() {
        Thread.ofPlatform().daemon().name("input-sync").start(() -> {
            try {
                while (!isStopped()) {
                    LockSupport.parkNanos(SYNC_INTERVAL.toNanos());
                    syncFiles();
                }
            } catch (IOException exception) {
                failReaders(exception);
            }
        });
    }

    @Override
    public synchronized boolean isFull() {
        return unreadByteCount >= MAX_UNREAD_BYTES;
    }

    /** The connections that wait for their turn must not block one that is being read. */
    @Override
    public synchronized boolean canAppendBytes(long number) {
        Connection connection = Objects.requireNonNull(connections.get(number));
        return !isFull() || connection.readOffset >= connection.size;
    }

    @Override
    public synchronized long openConnection() throws IOException {
        requireNotStopped();
        connections.put(++connectionCount, new Connection());
        notifyAll();
        return connectionCount;
    }

    @Override
    public void appendBytes(long number, byte[] bytes, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, length);
        while (buffer.hasRemaining()) {
            appendBytes(number, true, (file, offset) -> {
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    return channel.write(buffer, offset);
                }
            });
        }
    }

    /** Runs {@code write} at the end of a connection, and repeats it while it fails, as on a full disk. Unless it {@code mayBeginFile}, it gets the file of the last byte. */
    void appendBytes(long number, boolean mayBeginFile, FileWrite write) throws IOException {
        Connection connection;
        long fileOffset;
        synchronized (this) {
            connection = Objects.requireNonNull(connections.get(number));
            isWriterBlocked = false;
            waitUntil(() -> number != RowChunk.NO_CONNECTION || canAppendBytes(number));
            requireNotStopped();
            activeWriteCount++;
            fileOffset = mayBeginFile
                    ? Objects.requireNonNullElse(
                            connection.fileOffsets.higher(connection.size - MAX_FILE_BYTES), connection.size)
                    : connection.fileOffsets.last();
        }
        Path file = getPath(number, fileOffset);
        int byteCount = 0;
        try {
            byteCount = retryWrite(write, file, connection.size - fileOffset);
        } finally {
            synchronized (this) {
                activeWriteCount--;
                senderDelay.recordActivity(System.nanoTime());
                connection.fileOffsets.add(fileOffset);
                connection.size += byteCount;
                unreadByteCount += byteCount;
                unsyncedFiles.add(file);
                notifyAll();
            }
        }
    }

    /** Returns the last byte in the last file of the bytes outside connections, or 0 if there is none. */
    synchronized byte readLastByte() throws IOException {
        Connection connection = Objects.requireNonNull(connections.get(RowChunk.NO_CONNECTION));
        if (connection.fileOffsets.isEmpty() || connection.size == connection.fileOffsets.last()) {
            return 0;
        }
        long fileOffset = connection.fileOffsets.last();
        try (FileChannel channel = FileChannel.open(getPath(RowChunk.NO_CONNECTION, fileOffset))) {
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            return channel.read(lastByte, connection.size - 1 - fileOffset) == 1 ? lastByte.get(0) : 0;
        }
    }

    @Override
    public synchronized void endConnection(long number) {
        Optional.ofNullable(connections.get(number)).ifPresent(connection -> connection.hasEnded = true);
        notifyAll();
    }

    @Override
    public synchronized void recordDrain(long number) {
        Connection connection = connections.get(number);
        if (connection != null) {
            connection.drainedSize = connection.size;
            connection.drainNanos = System.nanoTime();
        }
    }

    /** See {@link LiveInput#findDrainedOffset}. */
    synchronized long findDrainedOffset(long number, long nanos) {
        Connection connection = connections.get(number);
        return connection != null && connection.drainNanos - nanos >= 0 ? connection.drainedSize : -1;
    }

    @Override
    public synchronized void recordPoll(long startNanos) {
        senderDelay.recordActivity(System.nanoTime());
        pollNanos = startNanos - senderDelay.getGraceNanos();
    }

    /** See {@link LiveInput#recordBacklog}. */
    synchronized void recordBacklog() {
        senderDelay.recordBacklog();
    }

    /** For input that cannot be polled: the writer waits in a read until its next {@link #appendBytes}. */
    synchronized void recordBlockingRead() {
        isWriterBlocked = true;
    }

    /** See {@link #recordPoll}. After a stall, a poll counts only once the {@link SenderDelay} has passed too. */
    synchronized boolean hasPolledSince(long nanos) {
        return isWriterBlocked || pollNanos - nanos >= 0;
    }

    /** Returns whether the reader of a connection had passed on all of its bytes by {@code nanos}, and waits for more. */
    synchronized boolean isIdleSince(long number, long nanos) {
        Connection connection = connections.get(number);
        return connection != null
                && !connection.hasEnded
                && connection.consumedOffset == connection.size
                && nanos - connection.consumedNanos >= 0;
    }

    synchronized boolean hasConnectionAfter(long number) {
        return connections.lastKey() > number;
    }

    /** Makes each reader fail once it has read all bytes. */
    synchronized void failReaders(IOException exception) {
        failure = isStopped ? failure : exception;
        isStopped = true;
        notifyAll();
    }

    /** Ends every connection. When it returns, all bytes are durable and no more are written. */
    void stopWriting() throws IOException {
        synchronized (this) {
            isStopped = true;
            notifyAll();
            while (activeWriteCount > 0) {
                waitForChange();
            }
        }
        syncFiles();
    }

    synchronized boolean isStopped() {
        return isStopped;
    }

    /** Once writing has stopped, the producer may have bytes that never arrive. */
    synchronized boolean mayHaveUnreadBytes() {
        return activeWriteCount > 0
                || isStopped
                || connections.values().stream().anyMatch(connection -> connection.consumedOffset < connection.size);
    }

    /** Returns the numbers of the connections that have bytes after {@code state}. */
    synchronized List<Long> listUnreadConnections(ReadState state) {
        return connections.entrySet().stream()
                .filter(entry -> !state.hasEnded(entry.getKey())
                        && entry.getValue().size
                                > state.getPosition(entry.getKey()).offset())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Waits for the first connection after {@code number}, and returns its number, or -1 if there will be none. */
    synchronized long waitForConnectionAfter(long number) throws IOException {
        waitUntil(() -> connections.lastKey() > number);
        if (connections.lastKey() <= number && failure != null) {
            throw failure;
        }
        return Objects.requireNonNullElse(connections.higherKey(number), -1L);
    }

    /** Returns the bytes of a connection from {@code startOffset} on. A read waits for more until the connection ends. */
    synchronized InputStream openStream(long number, long startOffset) throws IOException {
        return openStream(number, startOffset, currentPass);
    }

    /** Returns the number of a new pass over the bytes. The streams of earlier passes fail, since their threads may outlive their run. */
    synchronized int beginPass() {
        connections.values().forEach(connection -> connection.consumedOffset = 0);
        notifyAll();
        return ++currentPass;
    }

    synchronized InputStream openStream(long number, long startOffset, int pass) throws IOException {
        requireCurrentPass(pass);
        Connection connection = Objects.requireNonNull(connections.get(number));
        setReadOffset(connection, Math.min(startOffset, connection.size));
        return new InputStream() {
            @Override
            public int available() {
                synchronized (ByteSpool.this) {
                    return Math.clamp(connection.size - connection.readOffset, 0, Integer.MAX_VALUE);
                }
            }

            @Override
            public int read() {
                throw new UnsupportedOperationException("the spool is read in blocks");
            }

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                return length == 0 ? 0 : readBytes(number, connection, ByteBuffer.wrap(buffer, offset, length), pass);
            }
        };
    }

    /** Deletes the files before {@code state}. The last file of an open connection stays, since it gives the size. */
    void releaseBytes(ReadState state) {
        List<Path> files = new ArrayList<>();
        synchronized (this) {
            connections.headMap(state.connectionCount(), true).forEach((number, connection) -> {
                Long firstNeededOffset =
                        connection.fileOffsets.floor(state.getPosition(number).offset());
                Set<Long> offsets = connection.fileOffsets.headSet(
                        state.hasEnded(number) ? Long.MAX_VALUE : Objects.requireNonNullElse(firstNeededOffset, 0L));
                offsets.forEach(offset -> files.add(getPath(number, offset)));
                offsets.clear();
            });
            connections.headMap(state.connectionCount(), true).keySet().removeIf(state::hasEnded);
            files.forEach(unsyncedFiles::remove);
        }
        files.forEach(Directories::deleteRecursively);
    }

    private int readBytes(long number, Connection connection, ByteBuffer target, int pass) throws IOException {
        long fileOffset;
        long readOffset;
        synchronized (this) {
            requireCurrentPass(pass);
            if (connection.consumedOffset != connection.readOffset) {
                connection.consumedOffset = connection.readOffset;
                connection.consumedNanos = System.nanoTime();
            }
            waitUntil(() -> connection.readOffset < connection.size || connection.hasEnded || pass != currentPass);
            requireCurrentPass(pass);
            readOffset = connection.readOffset;
            if (connection.readOffset == connection.size && failure != null) {
                throw failure;
            } else if (connection.readOffset == connection.size) {
                return -1;
            }
            fileOffset = Objects.requireNonNullElse(connection.fileOffsets.floor(connection.readOffset), 0L);
            target.limit((int) Math.min(target.limit(), target.position() + connection.size - connection.readOffset));
        }
        try (FileChannel channel = FileChannel.open(getPath(number, fileOffset))) {
            // After a power loss, a file can end before its successor begins. The connection then ends there.
            int count = channel.read(target, readOffset - fileOffset);
            synchronized (this) {
                requireCurrentPass(pass);
                setReadOffset(connection, readOffset + Math.max(count, 0));
            }
            return count;
        }
    }

    private synchronized void setReadOffset(Connection connection, long offset) {
        if (unreadByteCount >= MAX_UNREAD_BYTES) {
            notifyAll();
        }
        unreadByteCount -= offset - connection.readOffset;
        connection.readOffset = offset;
    }

    private int retryWrite(FileWrite write, Path file, long offset) throws IOException {
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                if (offset == 0) {
                    Files.write(file, new byte[0]);
                }
                return write.writeBytes(file, offset);
            } catch (IOException exception) {
                if (isStopped()) {
                    throw exception;
                } else if (isFirstAttempt) {
                    messages.accept("cannot write " + file + " (" + exception + "); retrying");
                }
                LockSupport.parkNanos(IngestTarget.RETRY_DELAY.toNanos());
            }
        }
    }

    private void syncFiles() throws IOException {
        synchronized (syncLock) {
            List<Path> files;
            synchronized (this) {
                files = List.copyOf(unsyncedFiles);
                unsyncedFiles.clear();
            }
            for (Path file : files) {
                try {
                    Directories.syncPath(file);
                } catch (NoSuchFileException _) {
                    // It has been released.
                }
            }
            if (!files.isEmpty()) {
                Directories.syncPath(directory);
            }
        }
    }

    /** Also returns once writing has stopped. */
    private void waitUntil(BooleanSupplier condition) throws InterruptedIOException {
        while (!isStopped && !condition.getAsBoolean()) {
            waitForChange();
        }
    }

    @SuppressWarnings("WaitNotInLoop") // Each caller has the loop.
    private void waitForChange() throws InterruptedIOException {
        try {
            wait();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading " + directory);
        }
    }

    private void requireCurrentPass(int pass) throws ClosedChannelException {
        if (pass != currentPass) {
            throw new ClosedChannelException();
        }
    }

    private void requireNotStopped() throws ClosedChannelException {
        if (isStopped) {
            throw new ClosedChannelException();
        }
    }

    private Path getPath(long number, long fileOffset) {
        return directory.resolve(number + "-" + fileOffset + ".raw");
    }
}

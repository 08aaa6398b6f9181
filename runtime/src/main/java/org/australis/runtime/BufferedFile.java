package org.australis.runtime;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.australis.core.io.Clock;
import org.australis.core.io.Storage;
import org.australis.core.io.SyncProgress;
import org.australis.core.io.UnreadableDataException;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link WriteBehindStorage}, as it will be once the queued operations are complete. The event loop owns
 * every field but {@link #diskFile}.
 *
 * <p>Invariant: a range below the size that is not in the {@link WriteBuffer} has its current content on disk, and no
 * queued operation changes it.
 */
final class BufferedFile implements Storage.File {
    /** Holds the header and the sync marker, which are read whenever a file is opened or synced. */
    private static final int HEAD_BYTES = 64;

    /**
     * Below this much free space, a write waits for its result, so that it can throw. It is the margin for what other
     * processes write between two measurements.
     */
    static final long SYNCHRONOUS_BELOW_BYTES = 256 << 20;

    /** What the files of one storage share. Only the writer uses {@code disk} and {@code transferBuffer}. */
    record Context(
            Path root,
            Storage disk,
            WriteQueue queue,
            WriteBuffer buffer,
            long maxQueuedBytes,
            Executor loop,
            Clock clock,
            SyncProgress syncProgress,
            @SuppressWarnings("ArrayRecordComponent") byte[] transferBuffer) {
        boolean isNearlyFull(int byteCount) {
            return queue.getUsableBytes() - byteCount < SYNCHRONOUS_BELOW_BYTES;
        }
    }

    private final Context context;
    private final WriteQueue queue;
    private final WriteBuffer.Index index = new WriteBuffer.Index();
    private String path;
    private boolean linked = true;
    /** The offset in the queue from which the file has {@link #path} on disk. */
    private long pathOffset;

    /** The offset of the last operation that opens the file by its path. */
    private long openOffset;

    private long size;
    /** The first bytes of the file, or null if they have not been read. */
    private byte @Nullable [] head;

    private int handleCount;
    /** Whether {@link #diskFile} is open once the queued operations are complete. */
    private boolean openOnDisk;
    /** An earlier process may have left unsynced writes, so it starts as true. */
    private boolean dirty = true;

    private int pendingSyncCount;
    private WriteBuffer.@Nullable PendingAppend lastAppend;
    private long lastAppendOffset;
    private long replacementCount;
    private long prefetchedPosition;
    private byte @Nullable [] prefetchedBytes;
    private @Nullable FileChannel readChannel;
    private Storage.@Nullable File diskFile;

    BufferedFile(Context context, String path, long size) {
        this.context = context;
        this.path = path;
        this.size = size;
        queue = context.queue();
        head = size == 0 ? new byte[HEAD_BYTES] : null;
    }

    /** Creates the file on disk. Create a handle next. */
    void create() {
        if (context.isNearlyFull(0)) {
            queue.runAndWait(0, createOpenAction());
        } else {
            awaitCapacity(0);
            openOffset = queue.submit(0, createOpenAction());
        }
        openOnDisk = true;
    }

    Storage.File createHandle() {
        handleCount++;
        return new FileHandle(this, () -> context.root().resolve(path));
    }

    /** Call it before queueing the operation that deletes or replaces the file, whose handles stay usable. */
    void prepareUnlink() {
        if (handleCount > 0) {
            openOnDisk();
        }
    }

    /** Returns an action for the writer that deletes the file, unless a queued operation still needs its path. */
    Runnable createEarlyDeletion() {
        String currentPath = path;
        long requiredOffset = Math.max(pathOffset, openOffset);
        return () -> {
            if (queue.getCompletedOffset() >= requiredOffset) {
                context.disk().delete(currentPath);
            }
        };
    }

    void recordUnlink() {
        linked = false;
    }

    /** Call it after queueing the rename. */
    void recordRename(String newPath) {
        path = newPath;
        pathOffset = queue.getSubmittedOffset();
        dirty = true;
    }

    /** Blocks until the file has its path on disk. */
    void awaitPath() {
        queue.awaitOffset(Math.max(pathOffset, openOffset));
    }

    /** See {@link Storage#prefetch} and {@link Storage#prefetchUncached}. */
    void prefetch(long position, int length, boolean isUncached, Runnable callback) {
        int byteCount = Math.clamp(size - position, 0, length);
        if (!isUncached && index.contains(position, position + byteCount)) {
            callback.run();
            return;
        }
        Path absolutePath = context.root().resolve(path);
        long expectedReplacementCount = replacementCount;
        AtomicBoolean isAnswered = new AtomicBoolean();
        // Trimming waits for prefetches, so they must not wait for the space that it frees. The caller's read then
        // blocks.
        Runnable earlyAnswer = () -> {
            isAnswered.set(true);
            context.loop().execute(callback);
        };
        queue.submit(
                byteCount,
                () -> {
                    if (isAnswered.get()) {
                        return;
                    }
                    byte[] bytes = new byte[byteCount];
                    boolean isRead = (isUncached && DirectReads.tryRead(absolutePath, position, bytes))
                            || tryRead(absolutePath, position, bytes);
                    context.loop().execute(() -> {
                        prefetchedPosition = position;
                        prefetchedBytes = isRead && replacementCount == expectedReplacementCount ? bytes : null;
                        try {
                            callback.run();
                        } finally {
                            prefetchedBytes = null;
                        }
                    });
                },
                earlyAnswer);
        queue.wakeWriter();
    }

    /** See {@link Storage#prepareRead}. Returns null if the file does not have its path on disk yet, or lacks the range. */
    @Nullable
    Supplier<byte[]> tryPrepareRead(long position, int length, IntFunction<byte[]> allocator) {
        if (queue.getCompletedOffset() < pathOffset || position + length > size) {
            return null;
        }
        SpanSet gaps = new SpanSet();
        byte[] bufferedBytes = index.intersects(position, position + length) ? new byte[length] : null;
        if (bufferedBytes == null) {
            gaps.add(position, position + length);
        } else {
            index.read(position, bufferedBytes, 0, length, (from, _, _, byteCount) -> gaps.add(from, from + byteCount));
        }
        Path absolutePath = context.root().resolve(path);
        return () -> {
            byte[] bytes = bufferedBytes == null ? allocator.apply(length) : bufferedBytes;
            for (Span gap : gaps.toList()) {
                readByPath(
                        absolutePath, gap.from(), bytes, (int) (gap.from() - position), (int) (gap.to() - gap.from()));
            }
            return bytes;
        };
    }

    /** Without a known head, an append could be followed by a sync marker that exceeds the captured size. */
    FileSnapshot.Capture captureState() {
        long capturedSize = size;
        long capturedReplacementCount = replacementCount;
        byte[] capturedHead = head == null ? new byte[0] : head.clone();
        return new FileSnapshot.Capture(
                path,
                size,
                capturedHead,
                () -> replacementCount == capturedReplacementCount
                        && (capturedHead.length > 0 || size == capturedSize));
    }

    void closeReadChannel() {
        FileChannel channel = readChannel;
        readChannel = null;
        if (channel != null) {
            Runnable closeAction = () -> {
                try {
                    channel.close();
                } catch (IOException exception) {
                    throw new UncheckedIOException("cannot close a file in " + context.root(), exception);
                }
            };
            queue.submit(0, closeAction, closeAction);
        }
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void append(byte[] bytes, int offset, int length) {
        beginWrite();
        if (context.isNearlyFull(length)) {
            // A stalled write outlasts this call.
            byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
            queue.runAndWait(length, () -> getDiskFile().append(copy, 0, length));
            store(size, bytes, offset, length, _ -> {});
        } else {
            awaitCapacity(length);
            store(size, bytes, offset, length, this::queueAppend);
        }
        size += length;
    }

    @Override
    public void overwrite(long position, byte[] bytes) {
        // The copy below waits on the heap. Only a sync's marker, which is in the head, is small enough for any queue.
        if (position + bytes.length > HEAD_BYTES) {
            if (queue.isFailing() || queue.isStalled()) {
                queue.awaitOffset(queue.getSubmittedOffset());
            }
            awaitCapacity(bytes.length);
        }
        beginWrite();
        // Each sync replaces the marker in the head, which no read takes from a prefetch.
        if (head == null || position + bytes.length > HEAD_BYTES) {
            invalidatePrefetches();
        }
        // One operation, since a kill between two would tear a sector. It precedes the pages that it fills.
        byte[] copy = bytes.clone();
        queue.submit(copy.length, () -> getDiskFile().overwrite(position, copy));
        store(position, bytes, 0, bytes.length, _ -> {});
    }

    @Override
    public void truncate(long newSize) {
        beginWrite();
        invalidatePrefetches();
        queue.submit(0, () -> getDiskFile().truncate(newSize));
        index.removeRange(newSize, Long.MAX_VALUE);
        size = Math.min(size, newSize);
    }

    @Override
    public void sync(Runnable callback) {
        if (!dirty && pendingSyncCount == 0) {
            context.loop().execute(callback);
            return;
        }
        openOnDisk();
        dirty = false;
        pendingSyncCount++;
        Runnable completion = context.syncProgress().trackSync(() -> {
            pendingSyncCount--;
            callback.run();
        });
        queue.submit(0, () -> getDiskFile().sync(() -> context.loop().execute(completion)));
        queue.wakeWriter();
    }

    /** Releases one handle. */
    @Override
    public void close() {

        if (--handleCount > 0) {
            return;
        }
        closeReadChannel();
        if (openOnDisk) {
            openOnDisk = false;
            queue.submit(0, () -> getDiskFile().close());
        }
    }

    static void readByPath(Path absolutePath, long position, byte[] target, int offset, int length) {
        try (FileChannel channel = FileChannel.open(absolutePath)) {
            try {
                OpenFile.readAt(channel, position, target, offset, length);
            } catch (IOException exception) {
                throw new UnreadableDataException(absolutePath.toString(), position, length, exception);
            }
        } catch (IOException exception) {
            throw OpenErrors.createReadError(absolutePath, position, length, exception);
        }
    }

    private static boolean tryRead(Path absolutePath, long position, byte[] target) {
        try {
            readByPath(absolutePath, position, target, 0, target.length);
            return true;
        } catch (UncheckedIOException _) {
            // The read that follows the prefetch reports the error.
            return false;
        }
    }

    private Runnable createOpenAction() {
        String currentPath = path;
        long expectedSize = size;
        return () -> {
            diskFile = context.disk().open(currentPath);
            if (diskFile.size() != expectedSize) {
                throw new IllegalStateException(context.root().resolve(currentPath) + " has " + diskFile.size()
                        + " bytes instead of " + expectedSize + ": another process has changed the data directory");
            }
        };
    }

    private void openOnDisk() {
        if (!openOnDisk) {
            openOnDisk = true;
            openOffset = queue.submit(0, createOpenAction());
        }
    }

    private Storage.File getDiskFile() {
        return Objects.requireNonNull(diskFile);
    }

    private void awaitCapacity(int byteCount) {
        queue.awaitOffset(queue.getSubmittedOffset() - Math.max(0, context.maxQueuedBytes() - byteCount));
    }

    private void beginWrite() {
        openOnDisk();
        dirty = true;
    }

    /** Makes the bytes readable from memory. {@code extentListener} gets each extent before the next is stored. */
    private void store(
            long position, byte[] bytes, int offset, int length, Consumer<WriteBuffer.Extent> extentListener) {
        for (int done = 0; done < length; ) {
            WriteBuffer.Extent extent =
                    context.buffer().store(index, position + done, bytes, offset + done, length - done);
            extentListener.accept(extent);
            done += extent.length();
        }
        if (head != null && position < HEAD_BYTES) {
            System.arraycopy(bytes, offset, head, (int) position, (int) Math.min(length, HEAD_BYTES - position));
        }
    }

    /** Consecutive appends share a system call. The operation of a joined one only accounts for its bytes. */
    private void queueAppend(WriteBuffer.Extent extent) {
        if (lastAppend != null && lastAppendOffset == queue.getSubmittedOffset() && lastAppend.tryExtend(extent)) {
            lastAppendOffset = queue.submit(extent.length(), () -> {});
        } else {
            WriteBuffer.PendingAppend append = new WriteBuffer.PendingAppend(extent);
            lastAppend = append;
            lastAppendOffset = queue.submit(extent.length(), () -> appendExtent(append.sealExtent()));
        }
    }

    private void appendExtent(WriteBuffer.Extent extent) {
        extent.copyTo(extent.position(), context.transferBuffer(), 0, extent.length());
        getDiskFile().append(context.transferBuffer(), 0, extent.length());
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
        if (position < 0 || position > size - length) {
            throw createReadError(position, length, new EOFException("the file has " + size + " bytes"));
        }

        if (head == null && position + length <= HEAD_BYTES) {
            byte[] bytes = new byte[HEAD_BYTES];
            index.read(0, bytes, 0, (int) Math.min(size, HEAD_BYTES), this::readFromDisk);
            head = bytes;
        }
        int headLength = 0;
        if (head != null && position < HEAD_BYTES) {
            headLength = (int) Math.min(length, HEAD_BYTES - position);
            System.arraycopy(head, (int) position, target, offset, headLength);
        }
        if (!tryReadPrefetched(position + headLength, target, offset + headLength, length - headLength)) {
            index.read(position + headLength, target, offset + headLength, length - headLength, this::readFromDisk);
        }
    }

    private boolean tryReadPrefetched(long position, byte[] target, int offset, int length) {
        long prefetchedOffset = position - prefetchedPosition;
        if (prefetchedBytes == null || prefetchedOffset < 0 || prefetchedOffset + length > prefetchedBytes.length) {
            return false;
        }
        System.arraycopy(prefetchedBytes, (int) prefetchedOffset, target, offset, length);
        return true;
    }

    private void readFromDisk(long position, byte[] target, int offset, int length) {

        if (tryReadPrefetched(position, target, offset, length)) {
            return;
        }
        if (readChannel == null && !linked) {
            readUnlinkedFile(position, target, offset, length);
            return;
        }
        if (readChannel == null) {
            queue.awaitOffset(pathOffset);
        }
        long startNanos = context.clock().monotonicNanos();
        try {
            if (readChannel == null) {
                readChannel = FileChannel.open(context.root().resolve(path));
            }
            OpenFile.readAt(readChannel, position, target, offset, length);
        } catch (IOException exception) {
            // The writer has put the file at its path, so another process has deleted a missing one.
            throw readChannel == null && !(exception instanceof NoSuchFileException)
                    ? OpenErrors.createReadError(context.root().resolve(path), position, length, exception)
                    : new UnreadableDataException(context.root().resolve(path).toString(), position, length, exception);
        } finally {
            queue.recordBlocking(startNanos);
        }
    }

    /** Only the writer still has the file open. A stalled read outlasts this call, and so has an array of its own. */
    private void readUnlinkedFile(long position, byte[] target, int offset, int length) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        queue.awaitOffset(queue.submit(0, () -> {
            try {
                byte[] bytes = new byte[length];
                getDiskFile().read(position, bytes, 0, length);
                result.complete(bytes);
            } catch (UncheckedIOException exception) {
                result.completeExceptionally(exception);
            }
        }));
        if (result.isCompletedExceptionally()) {
            throw (UncheckedIOException) result.exceptionNow();
        }
        System.arraycopy(result.resultNow(), 0, target, offset, length);
    }

    private UncheckedIOException createReadError(long position, int length, IOException cause) {
        return new UncheckedIOException(
                "cannot read " + length + " bytes at position " + position + " of "
                        + context.root().resolve(path),
                cause);
    }

    /** Call it when existing bytes change. */
    private void invalidatePrefetches() {
        replacementCount++;
        prefetchedBytes = null;
    }
}

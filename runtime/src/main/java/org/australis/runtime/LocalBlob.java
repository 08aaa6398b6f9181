package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.australis.core.io.BlobStorage;
import org.australis.core.io.Clock;
import org.australis.core.io.UnreadableDataException;
import org.australis.core.storage.ImmutableFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of {@link LocalBlobStorage}, first as its writer and then as its reader. It keeps a private hard link until it is closed
 * or unreachable, so it can get a path again after its last one was deleted.
 */
final class LocalBlob implements BlobStorage.Blob, BlobStorage.BlobWriter {
    private static final Logger LOG = LoggerFactory.getLogger(LocalBlob.class);
    private static final Cleaner CLEANER = Cleaner.create();

    /** A sync of more bytes at once would delay the syncs of the logs on the same file system. */
    private static final long MAX_DIRTY_BYTES = 32 << 20;

    /** A read of a cached page takes a few microseconds, and one from a flash device about 100. */
    private static final long MIN_UNCACHED_READ_NANOS = 30_000;

    private static final int MIN_UNCACHED_READ_COUNT = 4;

    /** {@code spaceCheck} gets the length of each append, and throws if the disk is nearly full. {@code releaseExecutor} deletes files, which blocks. */
    record Context(IntConsumer spaceCheck, Clock clock, Executor releaseExecutor, Consumer<Throwable> failureHandler) {}

    private final Context context;
    private final Path privatePath;
    private final FileChannel channel;
    private final Cleaner.Cleanable cleanable;
    private long size;
    private long dirtyBytes;
    private volatile boolean isFinished;

    /** One bit for each of the last reads of a page, which is set if it was slow. Threads may lose each other's updates. */
    private int slowReadBits;

    // Guarded by this.
    private int pendingLinkCount;
    private boolean isClosed;

    LocalBlob(Context context, Path privatePath, FileChannel channel) throws IOException {
        this.context = context;
        this.privatePath = privatePath;
        this.channel = channel;
        cleanable = CLEANER.register(this, createRelease(context.releaseExecutor(), privatePath, channel));
        size = channel.size();
    }

    private static Runnable createRelease(Executor executor, Path privatePath, FileChannel channel) {
        return () -> executor.execute(() -> {
            try (channel) {
                Files.deleteIfExists(privatePath);
            } catch (IOException exception) {
                LOG.warn("Cannot delete {}: {}", privatePath, exception.toString());
            }
        });
    }

    @Override
    public void append(byte[] bytes, int length) {
        context.spaceCheck().accept(length);
        try {
            for (ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, length); buffer.hasRemaining(); ) {
                size += channel.write(buffer, size);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot append " + length + " bytes to " + privatePath + ": " + exception, exception);
        }
        dirtyBytes += length;
        if (dirtyBytes >= MAX_DIRTY_BYTES) {
            dirtyBytes = 0;
            sync();
        }
    }

    @Override
    public BlobStorage.Blob finish() {
        isFinished = true;
        return this;
    }

    @Override
    public void abort() {
        if (!isFinished) {
            close();
        }
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void read(long position, byte[] target, int length) {
        try {
            long startNanos = context.clock().monotonicNanos();
            OpenFile.readAt(channel, position, target, 0, length);
            if (length <= ImmutableFile.PAGE_BYTES) {
                slowReadBits = (slowReadBits << 1)
                        | (context.clock().monotonicNanos() - startNanos >= MIN_UNCACHED_READ_NANOS ? 1 : 0);
            }
        } catch (ClosedChannelException exception) {
            throw createClosedError(exception);
        } catch (IOException exception) {
            throw new UnreadableDataException(privatePath.toString(), position, length, exception);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    @Override
    public boolean isUncached() {
        return Integer.bitCount(slowReadBits) >= MIN_UNCACHED_READ_COUNT;
    }

    @Override
    public void prefetch(long[] positions, int length) {
        PageCache.loadPages(privatePath, positions, length);
    }

    /** After a failed sync the content is unknown, and a later sync would succeed. So it stops the process. */
    @Override
    public void sync() {
        try {
            channel.force(false);
        } catch (ClosedChannelException exception) {
            throw createClosedError(exception);
        } catch (IOException exception) {
            var error = new UncheckedIOException("fsync failed for " + privatePath + ": " + exception, exception);
            context.failureHandler().accept(error);
            throw error;
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (pendingLinkCount == 0) {
            cleanable.clean();
        }
    }

    /** Returns the private path, which then exists until {@link #endLink}. */
    synchronized Path beginLink() {
        if (isClosed) {
            throw createClosedError(new ClosedChannelException());
        }
        pendingLinkCount++;
        return privatePath;
    }

    synchronized void endLink() {
        if (--pendingLinkCount == 0 && isClosed) {
            cleanable.clean();
        }
    }

    private UncheckedIOException createClosedError(ClosedChannelException cause) {
        return new UncheckedIOException(privatePath + " is closed", cause);
    }
}

package org.australis.runtime;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.australis.core.io.Storage;
import org.australis.core.io.UnreadableDataException;

/**
 * The state that all handles of one file share. At most one fsync is in progress. The requests that arrive meanwhile
 * share the next one, and a request that follows no write needs none.
 */
final class OpenFile implements Storage.File {
    /** The JDK copies heap arrays through a cached direct buffer of the largest size that it has transferred. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final FileChannel channel;
    private final Executor executor;
    private final DiskSyncer syncer;
    private final Consumer<OpenFile> releaseListener;
    private Path path;
    private long size;
    private int handleCount;
    // An earlier process may have left unsynced writes, so both flags start as true.
    private boolean contentDirty = true;
    private boolean pathDirty = true;
    private boolean syncing;
    private List<Runnable> pendingCallbacks = new ArrayList<>();

    OpenFile(Path path, Executor executor, DiskSyncer syncer, Consumer<OpenFile> releaseListener) throws IOException {
        this.path = path;
        this.executor = executor;
        this.syncer = syncer;
        this.releaseListener = releaseListener;
        channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        size = channel.size();
    }

    Path getPath() {
        return path;
    }

    void setPath(Path newPath) {
        path = newPath;
        pathDirty = true;
    }

    Storage.File createHandle() {
        handleCount++;
        return new FileHandle(this, this::getPath);
    }

    void closeChannel() {
        pendingCallbacks.clear();
        try {
            channel.close();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot close " + path, exception);
        }
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void append(byte[] bytes, int offset, int length) {
        contentDirty = true;
        try {
            writeAt(size, bytes, offset, length);
            size += length;
        } catch (IOException exception) {
            truncate(size);
            throw new UncheckedIOException("cannot append " + length + " bytes to " + path, exception);
        }
    }

    @Override
    public void overwrite(long position, byte[] bytes) {
        contentDirty = true;
        try {
            writeAt(position, bytes, 0, bytes.length);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot write " + bytes.length + " bytes at position " + position + " of " + path, exception);
        }
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
        try {
            readAt(channel, position, target, offset, length);
        } catch (IOException exception) {
            throw new UnreadableDataException(path.toString(), position, length, exception);
        }
    }

    @Override
    public void truncate(long newSize) {
        contentDirty = true;
        try {
            channel.truncate(newSize);
            size = Math.min(size, newSize);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot truncate " + path + " to " + newSize + " bytes", exception);
        }
    }

    @Override
    public void sync(Runnable callback) {
        pendingCallbacks.add(callback);
        startSync();
    }

    /** Releases one handle. */
    @Override
    public void close() {
        handleCount--;
        startSync();
    }

    static void readAt(FileChannel channel, long position, byte[] target, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            ByteBuffer buffer = ByteBuffer.wrap(target, offset + done, Math.min(length - done, MAX_TRANSFER_BYTES));
            int count = channel.read(buffer, position + done);
            if (count < 0) {
                throw new EOFException("the file has " + channel.size() + " bytes");
            }
            done += count;
        }
    }

    private void writeAt(long position, byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            int count = Math.min(length - done, MAX_TRANSFER_BYTES);
            done += channel.write(ByteBuffer.wrap(bytes, offset + done, count), position + done);
        }
    }

    private void startSync() {
        if (syncing) {
            return;
        }
        if (pendingCallbacks.isEmpty()) {
            if (handleCount == 0) {
                releaseListener.accept(this);
                closeChannel();
            }
            return;
        }
        List<Runnable> callbacks = pendingCallbacks;
        pendingCallbacks = new ArrayList<>();
        if (!contentDirty && !pathDirty) {
            callbacks.forEach(executor::execute);
            startSync();
            return;
        }
        syncing = true;
        syncer.sync(path, contentDirty ? channel : null, pathDirty ? List.of(path) : List.of(), () -> {
            syncing = false;
            callbacks.forEach(executor::execute);
            startSync();
        });
        contentDirty = false;
        pathDirty = false;
    }
}

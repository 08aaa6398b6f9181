package org.australis.runtime;

import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import org.australis.core.io.Storage;

/** One handle of a shared file. It checks the arguments, refuses calls once closed, and closes the shared file only once. */
final class FileHandle implements Storage.File {
    private final Storage.File sharedFile;
    private final Supplier<Path> pathSupplier;
    private boolean closed;

    /** {@code sharedFile} counts its handles. {@code pathSupplier} returns its current path, for error messages. */
    FileHandle(Storage.File sharedFile, Supplier<Path> pathSupplier) {
        this.sharedFile = sharedFile;
        this.pathSupplier = pathSupplier;
    }

    @Override
    public long size() {
        return sharedFile.size();
    }

    @Override
    public void append(byte[] bytes, int offset, int length) {
        requireOpen();
        Objects.checkFromIndexSize(offset, length, bytes.length);
        sharedFile.append(bytes, offset, length);
    }

    @Override
    public void overwrite(long position, byte[] bytes) {
        requireOpen();
        Objects.checkFromIndexSize(position, bytes.length, sharedFile.size());
        sharedFile.overwrite(position, bytes);
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
        requireOpen();
        sharedFile.read(position, target, offset, length);
    }

    @Override
    public void truncate(long newSize) {
        requireOpen();
        Objects.checkIndex(newSize, Long.MAX_VALUE);
        sharedFile.truncate(newSize);
    }

    @Override
    public void sync(Runnable callback) {
        requireOpen();
        sharedFile.sync(callback);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            sharedFile.close();
        }
    }

    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException(pathSupplier.get() + " is closed");
        }
    }
}

package org.australis.client.lifecycle;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.australis.core.io.Storage;

/** A file for a thread other than the event loop: {@link #sync} blocks, and calls back before it returns. */
final class BlockingFile implements Storage.File {
    private interface Operation {
        void run() throws IOException;
    }

    private final String fileName;
    private final RandomAccessFile file;
    private long size;

    BlockingFile(Path path, String fileName) throws IOException {
        this.fileName = fileName;
        file = new RandomAccessFile(path.toFile(), "rw");
        size = file.length();
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void append(byte[] bytes, int offset, int length) {
        runOperation("write", () -> {
            file.seek(size);
            file.write(bytes, offset, length);
        });
        size += length;
    }

    @Override
    public void overwrite(long position, byte[] bytes) {
        runOperation("write", () -> {
            file.seek(position);
            file.write(bytes);
        });
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
        runOperation("read", () -> {
            file.seek(position);
            file.readFully(target, offset, length);
        });
    }

    @Override
    public void truncate(long newSize) {
        runOperation("truncate", () -> file.setLength(newSize));
        size = newSize;
    }

    @Override
    public void sync(Runnable callback) {
        runOperation("sync", () -> file.getFD().sync());
        callback.run();
    }

    @Override
    public void close() {
        runOperation("close", file::close);
    }

    private void runOperation(String name, Operation operation) {
        try {
            operation.run();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot " + name + " " + fileName, exception);
        }
    }
}

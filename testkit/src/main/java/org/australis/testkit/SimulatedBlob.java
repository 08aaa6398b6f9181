package org.australis.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.australis.core.io.BlobStorage;

/** A blob of a {@link SimulatedDisk}. It answers at once, and counts towards the capacity only while it has a path. */
final class SimulatedBlob implements BlobStorage.Blob, BlobStorage.BlobWriter {
    private final FileContent content;
    private final IntConsumer spaceCheck;
    private final IntConsumer readListener;
    private boolean isFinished;
    private boolean isClosed;

    /** {@code spaceCheck} gets the size after an append, and {@code readListener} the length of a read. */
    SimulatedBlob(FileContent content, IntConsumer spaceCheck, IntConsumer readListener) {
        this.content = content;
        this.spaceCheck = spaceCheck;
        this.readListener = readListener;
    }

    @Override
    public void append(byte[] bytes, int length) {
        spaceCheck.accept(content.size() + length);
        requireOpen().append(bytes, 0, length);
    }

    @Override
    public BlobStorage.Blob finish() {
        isFinished = true;
        return this;
    }

    @Override
    public void abort() {
        isClosed |= !isFinished;
    }

    @Override
    public long size() {
        return content.size();
    }

    @Override
    public void read(long position, byte[] target, int length) {
        readListener.accept(length);
        requireOpen().read(position, target, 0, length);
    }

    /** Half of the files seem uncached, so both paths of a reader run. */
    @Override
    public boolean isUncached() {
        return content.size() % 32 < 16;
    }

    @Override
    public void prefetch(long[] positions, int length) {
        LongStream.of(positions).forEach(position -> Objects.checkIndex(position, content.size()));
    }

    @Override
    public void sync() {
        requireOpen().beginSync().complete();
    }

    @Override
    public void close() {
        isClosed = true;
    }

    FileContent requireOpen() {
        if (isClosed) {
            throw new UncheckedIOException(new IOException("the blob is closed"));
        }
        return content;
    }
}

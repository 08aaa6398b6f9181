package org.australis.core.storage;

import java.security.MessageDigest;
import java.util.HexFormat;
import org.australis.core.io.BlobStorage;
import org.australis.core.wire.WireWriter;

/** Writes an {@link ImmutableFile}. Its calls block, so only a worker may use it. A full disk throws {@code UncheckedIOException}. */
public final class ImmutableFileWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 * ImmutableFile.PAGE_BYTES;

    private final BlobStorage.BlobWriter output;
    private final MessageDigest digest = FileId.createDigest();
    private final WireWriter buffer = new WireWriter(ImmutableFile.PAGE_BYTES);
    private long size;

    public ImmutableFileWriter(BlobStorage storage) {
        output = storage.createBlob();
        new FileHeader(FileFormats.IMMUTABLE_FILE.magic(), FileFormats.IMMUTABLE_FILE.version(), false).write(buffer);
        buffer.writeRaw(new byte[ImmutableFile.PAGE_BYTES], 0, ImmutableFile.PAGE_BYTES - FileHeader.BYTES);
    }

    /** Returns the length of the content so far. */
    public long getSize() {
        return size;
    }

    public void appendBytes(byte[] bytes, int offset, int length) {
        digest.update(bytes, offset, length);
        for (int copiedBytes = 0; copiedBytes < length; ) {
            int byteCount = Math.min(length - copiedBytes, ImmutableFile.PAGE_CONTENT_BYTES - getPageLength());
            buffer.writeRaw(bytes, offset + copiedBytes, byteCount);
            copiedBytes += byteCount;
            size += byteCount;
            if (getPageLength() == 0) {
                sealPage(ImmutableFile.PAGE_CONTENT_BYTES);
            }
        }
    }

    /** Appends zeros up to the start of a page, so that the next bytes are read with the fewest pages. */
    public void padPage() {
        if (getPageLength() > 0) {
            int length = ImmutableFile.PAGE_CONTENT_BYTES - getPageLength();
            appendBytes(new byte[length], 0, length);
        }
    }

    /** Returns the file, which is not durable until {@link ImmutableFile#saveFiles}. */
    public ImmutableFile finishFile() {
        if (getPageLength() > 0) {
            sealPage(getPageLength());
        }
        flushBuffer();
        return new ImmutableFile(new FileId(HexFormat.of().formatHex(digest.digest()), size), output.finish());
    }

    /** Deletes the file unless it is finished. It does not block. */
    @Override
    public void close() {
        output.abort();
    }

    private int getPageLength() {
        return (int) (size % ImmutableFile.PAGE_CONTENT_BYTES);
    }

    private void sealPage(int contentLength) {
        long pageIndex = (size - 1) / ImmutableFile.PAGE_CONTENT_BYTES;
        buffer.writeInt(
                ImmutableFile.computeChecksum(pageIndex, buffer.array(), buffer.size() - contentLength, contentLength));
        if (buffer.size() >= BUFFER_BYTES) {
            flushBuffer();
        }
    }

    private void flushBuffer() {
        output.append(buffer.array(), buffer.size());
        buffer.clear();
    }
}

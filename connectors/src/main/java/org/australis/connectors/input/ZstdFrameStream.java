package org.australis.connectors.input;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Decompresses Zstandard frames. The library's own stream ends without an error within a truncated frame that follows another. */
final class ZstdFrameStream extends InputStream {
    private static final int BUFFER_BYTES = 128 << 10;

    private final InputStream source;
    private final ZstdDecompressCtx context = new ZstdDecompressCtx();
    private final ByteBuffer compressed =
            ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
    private final ByteBuffer content = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
    private boolean isAtFrameEnd;

    ZstdFrameStream(InputStream source) {
        this.source = source;
    }

    @Override
    public int read() throws IOException {
        return fillContent() ? content.get() & 0xFF : -1;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        if (length > 0 && !fillContent()) {
            return -1;
        }
        int count = Math.min(length, content.remaining());
        content.get(buffer, offset, count);
        return count;
    }

    @Override
    public void close() throws IOException {
        context.close();
        source.close();
    }

    private boolean fillContent() throws IOException {
        while (!content.hasRemaining()) {
            if (!compressed.hasRemaining()) {
                compressed.clear().put(source.readNBytes(BUFFER_BYTES)).flip();
            }
            boolean hasInput = compressed.hasRemaining();
            if (!hasInput && isAtFrameEnd) {
                return false;
            }
            try {
                isAtFrameEnd = context.decompressDirectByteBufferStream(content.clear(), compressed);
            } catch (ZstdException exception) {
                throw new IOException(exception.getMessage(), exception);
            }
            if (!content.flip().hasRemaining() && !hasInput && !isAtFrameEnd) {
                throw new EOFException("the last frame is incomplete");
            }
        }
        return true;
    }
}

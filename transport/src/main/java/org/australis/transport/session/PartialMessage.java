package org.australis.transport.session;

import java.util.Deque;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Collects the parts of a message that spans several frames. */
final class PartialMessage {
    private static final int MAX_POOLED_BUFFER_COUNT = 8;

    /** Shorter parts are concatenated, which bounds the overhead per byte. */
    private static final int MIN_CHUNK_BYTES = 4 << 10;

    private final WireWriter bytes;
    private final boolean isPreallocated;
    private final @Nullable Deque<WireWriter> pool;

    /**
     * Creates an empty message.
     *
     * @param expectedSize the size of the whole message, or 0 if it is unknown
     * @param bufferPool null if the receiver may keep the bytes
     */
    PartialMessage(int expectedSize, @Nullable Deque<WireWriter> bufferPool) {
        isPreallocated = expectedSize > 0 && expectedSize < ChunkedBytes.CHUNK_BYTES;
        pool = isPreallocated ? bufferPool : null;
        if (pool != null && !pool.isEmpty()) {
            bytes = pool.pop();
        } else {
            bytes = isPreallocated ? new WireWriter(expectedSize) : WireWriter.createChunked(0);
        }
    }

    int getSize() {
        return bytes.size();
    }

    /** Copies the remaining bytes of {@code part}. */
    void appendPart(WireReader part) {
        if (isPreallocated || part.remaining() < MIN_CHUNK_BYTES) {
            part.readSharedBytes(part.remaining()).forEachChunk(bytes::writeRaw);
        } else {
            bytes.writeShared(ChunkedBytes.wrapArray(part.readRaw(part.remaining())));
        }
    }

    /** Passes the complete message to {@code session}. This object must not be used afterwards. */
    void deliverTo(MultiplexedSession session) {
        session.notifyMessage(
                isPreallocated ? new WireReader(bytes.array(), 0, bytes.size()) : new WireReader(bytes.toChunks()));
        if (pool != null && pool.size() < MAX_POOLED_BUFFER_COUNT) {
            bytes.clear();
            pool.push(bytes);
        }
    }
}

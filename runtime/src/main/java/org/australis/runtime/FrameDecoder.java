package org.australis.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayDeque;
import org.australis.core.io.Transport;

/** Splits a byte stream into frames. The bytes stay in the buffers that they were read into until a frame is complete. */
final class FrameDecoder {
    static final int INCOMPLETE = -1;

    private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();
    private final byte[] prefix = new byte[Integer.BYTES];
    private int bufferedBytes;
    private int frameLength = INCOMPLETE;
    private int maxFrameBytes = Transport.MAX_FRAME_BYTES;
    private boolean hasDecodedFrame;

    /** Returns a buffer with the prefix of a frame, and with capacity for its {@code length} bytes. */
    static ByteBuf allocateFrame(ByteBufAllocator allocator, int length) {
        return allocator.ioBuffer(Integer.BYTES + length).writeInt(length);
    }

    void limitFirstFrame(int maxBytes) {
        if (!hasDecodedFrame) {
            maxFrameBytes = maxBytes;
        }
    }

    /** Takes ownership of {@code buffer}. */
    void addBuffer(ByteBuf buffer) {
        int length = buffer.readableBytes();
        bufferedBytes += length;
        ByteBuf last = buffers.peekLast();
        if (last != null && last.writableBytes() >= length && last.refCnt() == 1) {
            // A peer that sends single bytes must not occupy a buffer with each.
            last.writeBytes(buffer);
            buffer.release();
        } else {
            buffers.add(buffer);
        }
    }

    /** Returns the length of the next frame, or {@link #INCOMPLETE}. Throws as soon as a length prefix exceeds the limit. */
    int findFrameLength() {
        if (frameLength == INCOMPLETE && bufferedBytes >= Integer.BYTES) {
            readBytes(prefix, Integer.BYTES);
            long length = 0;
            for (byte value : prefix) {
                length = length << Byte.SIZE | (value & 0xFF);
            }
            if (length > maxFrameBytes) {
                throw new TooLongFrameException(
                        "the frame length exceeds the limit of " + maxFrameBytes + " bytes: " + length);
            }
            frameLength = (int) length;
        }
        return frameLength <= bufferedBytes ? frameLength : INCOMPLETE;
    }

    /** Moves the frame that {@link #findFrameLength} has found to the start of {@code target}. */
    void readFrame(byte[] target) {
        readBytes(target, frameLength);
        frameLength = INCOMPLETE;
        hasDecodedFrame = true;
        maxFrameBytes = Transport.MAX_FRAME_BYTES;
    }

    void releaseBuffers() {
        buffers.forEach(ByteBuf::release);
        buffers.clear();
        bufferedBytes = 0;
        frameLength = INCOMPLETE;
    }

    private void readBytes(byte[] target, int length) {
        bufferedBytes -= length;
        for (int offset = 0; offset < length; ) {
            ByteBuf buffer = buffers.getFirst();
            int count = Math.min(length - offset, buffer.readableBytes());
            buffer.readBytes(target, offset, count);
            offset += count;
            if (!buffer.isReadable()) {
                buffers.removeFirst().release();
            }
        }
    }
}

package org.australis.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;
import org.australis.core.io.Transport;

/** Splits a byte stream into frames, and fails as soon as a length prefix exceeds the limit. */
final class FrameDecoder extends ByteToMessageDecoder {
    private int maxFrameBytes = Transport.MAX_FRAME_BYTES;
    private boolean hasDecodedFrame;
    private boolean failed;

    static ByteBuf encodeFrame(ByteBufAllocator allocator, byte[] frame) {
        return allocator
                .ioBuffer(Integer.BYTES + frame.length)
                .writeInt(frame.length)
                .writeBytes(frame);
    }

    void limitFirstFrame(int maxBytes) {
        if (!hasDecodedFrame) {
            maxFrameBytes = maxBytes;
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
        if (failed) {
            input.skipBytes(input.readableBytes());
        }
        if (input.readableBytes() < Integer.BYTES) {
            return;
        }
        long length = input.getUnsignedInt(input.readerIndex());
        if (length > maxFrameBytes) {
            failed = true;
            throw new TooLongFrameException(
                    "the frame length exceeds the limit of " + maxFrameBytes + " bytes: " + length);
        }
        if (input.readableBytes() >= Integer.BYTES + length) {
            frames.add(input.skipBytes(Integer.BYTES).readRetainedSlice((int) length));
            hasDecodedFrame = true;
            maxFrameBytes = Transport.MAX_FRAME_BYTES;
        }
    }
}

package org.australis.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import org.australis.core.io.Transport;

/** The retained frames of one connection. They stay in the pooled direct buffers that were sent, where no collection copies them. */
final class DirectFrames {
    /** Frames are released in this order, so a removal takes constant time. */
    private final ArrayDeque<Frame> frames = new ArrayDeque<>();

    /** Takes a reference to {@code buffer}, which holds a length prefix and a frame. */
    Transport.RetainedFrame retainFrame(ByteBuf buffer) {
        frames.add(new Frame(buffer.retain()));
        return frames.getLast();
    }

    /** Moves the frames to the heap, because nothing releases them once the event loop has stopped. */
    void moveToHeap() {
        for (Frame frame : frames) {
            ByteBuf directBuffer = frame.buffer;
            frame.buffer = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(directBuffer, 0, directBuffer.writerIndex()));
            directBuffer.release();
        }
        frames.clear();
    }

    private final class Frame implements Transport.RetainedFrame {
        private ByteBuf buffer;

        Frame(ByteBuf buffer) {
            this.buffer = buffer;
        }

        @Override
        public byte[] copyBytes() {
            return ByteBufUtil.getBytes(buffer, Integer.BYTES, buffer.writerIndex() - Integer.BYTES);
        }

        @Override
        public void release() {
            if (frames.remove(this)) {
                buffer.release();
            }
        }
    }
}

package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import org.australis.core.io.Transport;
import org.junit.jupiter.api.Test;

class ConnectionLimitsTest {
    @Test
    void connectionBeyondTheLimitIsClosedUntilAnotherCloses() {
        ConnectionLimiter limiter = new ConnectionLimiter(1);
        EmbeddedChannel first = new EmbeddedChannel();
        EmbeddedChannel second = new EmbeddedChannel();
        assertThat(limiter.tryAdmit(first)).isTrue();
        assertThat(limiter.tryAdmit(second)).isFalse();
        assertThat(second.isOpen()).isFalse();
        first.finish();
        assertThat(limiter.tryAdmit(new EmbeddedChannel())).isTrue();
    }

    @Test
    void oversizedFirstFrameFailsAtItsLengthPrefix() {
        assertThatThrownBy(() -> createChannel().writeInbound(Unpooled.copyInt(9)))
                .hasMessageContaining("limit of 8 bytes: 9");
    }

    @Test
    void laterFramesHaveTheTransportLimit() {
        EmbeddedChannel channel = createChannel();
        channel.writeInbound(Unpooled.buffer()
                .writeInt(8)
                .writeZero(8)
                .writeInt(Transport.MAX_FRAME_BYTES)
                .writeZero(Transport.MAX_FRAME_BYTES));
        assertThat(channel.inboundMessages()).hasSize(2);
        channel.finishAndReleaseAll();
    }

    private static EmbeddedChannel createChannel() {
        FrameDecoder decoder = new FrameDecoder();
        decoder.limitFirstFrame(8);
        return new EmbeddedChannel(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object buffer) {
                decoder.addBuffer((ByteBuf) buffer);
                while (decoder.findFrameLength() != FrameDecoder.INCOMPLETE) {
                    byte[] frame = new byte[decoder.findFrameLength()];
                    decoder.readFrame(frame);
                    context.fireChannelRead(frame);
                }
            }
        });
    }
}

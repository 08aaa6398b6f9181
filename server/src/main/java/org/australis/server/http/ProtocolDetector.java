package org.australis.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.List;
import java.util.function.Consumer;

/** Selects the handlers of a connection by its first byte. That is zero only in the PostgreSQL protocol, which begins with a small length. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the close.
final class ProtocolDetector extends ByteToMessageDecoder {
    private final Consumer<Channel> httpInitializer;
    private final Consumer<Channel> postgresInitializer;

    ProtocolDetector(Consumer<Channel> httpInitializer, Consumer<Channel> postgresInitializer) {
        this.httpInitializer = httpInitializer;
        this.postgresInitializer = postgresInitializer;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        (input.getByte(input.readerIndex()) == 0 ? postgresInitializer : httpInitializer).accept(context.channel());
        context.pipeline().remove(this);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent || event instanceof ChannelInputShutdownEvent) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        context.close();
    }
}

package org.australis.runtime;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** Selects Netty's epoll transport where it is available, and NIO elsewhere. */
public final class NettyTransports {
    private NettyTransports() {}

    public static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Like {@link #createIoHandlerFactory}, for channels with {@code ALLOW_HALF_CLOSURE}. */
    public static IoHandlerFactory createHalfClosureIoHandlerFactory() {
        IoHandlerFactory factory = createIoHandlerFactory();
        return Epoll.isAvailable() ? executor -> new HalfClosureIoHandler(factory.newHandler(executor)) : factory;
    }

    /** Bounds the bytes that wait in the kernel's send buffer, but not those in flight. Only epoll supports it. */
    public static void limitUnsentBytes(Channel channel, long maxBytes) {
        if (channel instanceof EpollSocketChannel socket) {
            socket.config().setTcpNotSentLowAt(maxBytes);
        }
    }

    public static Class<? extends SocketChannel> getSocketChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerSocketChannel> getServerSocketChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }
}

package org.australis.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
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
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects Netty's epoll transport where it is available, and NIO elsewhere. */
public final class NettyTransports {
    private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransports.class);
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final byte[] BBR = "bbr".getBytes(StandardCharsets.US_ASCII);

    /** The first bytes of the name of a socket's congestion control. */
    static final RawUnixChannelOption CONGESTION_CONTROL =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, BBR.length);

    private static final AtomicBoolean HAS_REPORTED_BBR = new AtomicBoolean();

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

    /**
     * Returns whether {@code channel} now uses BBR, which needs epoll and the kernel's module. With the default, CUBIC, a loss of 0.01% limits a
     * connection with a round trip of 230 ms to about 2 MB/s.
     */
    static boolean trySelectBbr(Channel channel) {
        if (!(channel instanceof EpollSocketChannel) || !channel.isOpen()) {
            return false;
        }
        try {
            return channel.config().setOption(CONGESTION_CONTROL, ByteBuffer.wrap(BBR));
        } catch (ChannelException exception) {
            if (!HAS_REPORTED_BBR.getAndSet(true)) {
                LOGGER.info(
                        "Cannot select the congestion control BBR, so packet loss slows a backlog between regions; load the kernel module tcp_bbr: {}",
                        exception.getMessage());
            }
            return false;
        }
    }

    public static Class<? extends SocketChannel> getSocketChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerSocketChannel> getServerSocketChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }
}

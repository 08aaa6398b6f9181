package org.australis.connectors.listen;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** A TCP port, with or without TLS. */
final class TcpListener extends ConnectionListener {
    private static final int KEEPALIVE_SECONDS = 2;

    private final @Nullable Supplier<SSLEngine> engines;
    private final String url;

    /** {@code engines} is null without TLS. */
    TcpListener(
            ListenAddress address,
            @Nullable Supplier<SSLEngine> engines,
            ServerSocketChannel server,
            Consumer<String> messages)
            throws IOException {
        super(server, messages);
        this.engines = engines;
        url = address.formatUrl(server.getLocalAddress());
    }

    /** Returns a bound channel. */
    static ServerSocketChannel bindServer(ListenAddress address) throws IOException {
        ServerSocketChannel server = ServerSocketChannel.open();
        try {
            return server.bind(address.socketAddress(), BACKLOG);
        } catch (IOException exception) {
            server.close();
            throw exception;
        }
    }

    @Override
    public String getUrl() {
        return url;
    }

    @Override
    @Nullable
    TlsSession prepareConnection(SocketChannel channel) throws IOException {
        if (engines == null) {
            return null;
        }
        // Keepalive probes end the connection of a remote sender that has lost power.
        channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true)
                .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
                .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS)
                .setOption(StandardSocketOptions.TCP_NODELAY, true);
        return new TlsSession(channel, engines.get());
    }
}

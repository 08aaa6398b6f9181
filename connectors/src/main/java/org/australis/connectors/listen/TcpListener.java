package org.australis.connectors.listen;

import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;

/** A TCP port, with or without TLS. */
final class TcpListener extends ConnectionListener {
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;
    private static final int KEEPALIVE_SECONDS = 2;

    private final ServerSocket server;
    private final String url;

    TcpListener(ListenAddress address, ServerSocket server, Consumer<String> messages) throws IOException {
        super(messages);
        this.server = server;
        server.bind(address.socketAddress(), BACKLOG);
        url = address.formatUrl(server.getLocalSocketAddress());
    }

    @Override
    public String getUrl() {
        return url;
    }

    @Override
    InputStream acceptConnection() throws IOException {
        while (true) {
            Socket socket = server.accept();
            try {
                if (socket instanceof SSLSocket tlsSocket) {
                    // Keepalive probes end the connection of a remote sender that has lost power.
                    socket.setKeepAlive(true);
                    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
                    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
                    socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
                    tlsSocket.startHandshake();
                    socket.setSoTimeout(0);
                }
                return socket.getInputStream();
            } catch (IOException exception) {
                messages.accept(
                        "refused connection from " + socket.getInetAddress().getHostAddress() + ":" + socket.getPort()
                                + ": " + exception.getMessage());
                socket.close();
            }
        }
    }

    @Override
    void closeServer() throws IOException {
        server.close();
    }
}

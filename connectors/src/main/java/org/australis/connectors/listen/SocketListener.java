package org.australis.connectors.listen;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.util.function.Consumer;
import org.australis.connectors.input.Input;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** A bound socket, as an input that never ends. */
public sealed interface SocketListener extends Input.Content, Closeable permits TcpListener, UdpListener {
    /**
     * Binds {@code address}.
     *
     * @param credentials non-null exactly for TLS
     * @param senderCount how many connections are read at a time
     */
    static SocketListener bindAddress(
            ListenAddress address,
            @Nullable ListenerCredentials credentials,
            int senderCount,
            Consumer<String> messages) {
        if ((address.protocol() == ListenAddress.Protocol.TLS) != (credentials != null)) {
            throw AustralisException.invalid(
                    "--listen tls://, --listen-cert, --listen-key and --listen-ca need each other");
        }
        try {
            return address.protocol() == ListenAddress.Protocol.UDP
                    ? new UdpListener(address)
                    : new TcpListener(
                            address,
                            credentials == null ? new ServerSocket() : credentials.createServerSocket(),
                            senderCount,
                            messages);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot listen on "
                            + address.formatUrl(address.socketAddress().getPort()),
                    exception);
        }
    }

    String getUrl();

    default Input toInput() {
        return new Input(getUrl(), "-", this);
    }
}

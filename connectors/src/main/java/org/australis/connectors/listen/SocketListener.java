package org.australis.connectors.listen;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** A bound socket. */
public sealed interface SocketListener extends Closeable permits ConnectionListener, UdpListener {
    /** How long a listener waits for input before it records an empty poll. */
    long POLL_INTERVAL_MILLIS = 10;

    /** Binds {@code address}. {@code credentials} is non-null exactly for TLS. */
    static SocketListener bindAddress(
            ListenAddress address, @Nullable ListenerCredentials credentials, Consumer<String> messages) {
        if ((address.protocol() == ListenAddress.Protocol.TLS) != (credentials != null)) {
            throw AustralisException.invalid(
                    "--listen tls://, --listen-cert, --listen-key and --listen-ca need each other");
        }
        try {
            return switch (address.protocol()) {
                case UDP -> new UdpListener(address);
                case UNIX -> new UnixListener(address, messages);
                case TCP, TLS ->
                    new TcpListener(
                            address,
                            credentials == null ? null : credentials.createEngineFactory(),
                            TcpListener.bindServer(address),
                            messages);
            };
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot listen on " + address.formatUrl(address.socketAddress()), exception);
        }
    }

    String getUrl();

    /** Passes everything that arrives to {@code sink}, until either is closed. */
    void receiveBytes(ByteSink sink) throws IOException;
}

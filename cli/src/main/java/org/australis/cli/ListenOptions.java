package org.australis.cli;

import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.connectors.listen.ListenAddress;
import org.australis.connectors.listen.ListenerCredentials;
import org.australis.connectors.listen.SocketListener;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code ingest --listen}, as a mixin. */
final class ListenOptions {
    static final int MAX_SENDER_COUNT = 1024;

    @Option(
            names = "--listen",
            paramLabel = "ADDRESS",
            description = "Receive lines on unix:PATH, tls://HOST:PORT, tcp://PORT or udp://PORT.")
    @Nullable
    String address;

    @Option(
            names = "--allow-unauthenticated",
            description = "Permit tcp:// and udp://, on which any user of this machine can write rows.")
    boolean allowsUnauthenticated;

    @Option(
            names = "--senders",
            paramLabel = "COUNT",
            description = "How many programs send at once. A boundary needs the marker of each. Default: 1.")
    int senderCount = 1;

    @Option(names = "--listen-cert", paramLabel = "FILE", description = "The listener's certificate, in PEM.")
    @Nullable
    Path certificate;

    @Option(names = "--listen-key", paramLabel = "FILE", description = "Its private key, in PEM.")
    @Nullable
    Path key;

    @Option(names = "--listen-ca", paramLabel = "FILE", description = "The senders' certificates, or their authority.")
    @Nullable
    Path authority;

    ListenAddress parseAddress() {
        ListenAddress parsed = ListenAddress.parseAddress(Objects.requireNonNull(address));
        if (parsed.isUnauthenticated() && !allowsUnauthenticated) {
            throw AustralisException.invalid(
                    "--listen " + address
                            + " would let any user of this machine write rows; use unix:PATH or tls://, or pass --allow-unauthenticated");
        }
        return parsed;
    }

    SocketListener bindListener(Consumer<String> messages) {
        ListenerCredentials credentials = certificate == null || key == null || authority == null
                ? null
                : new ListenerCredentials(certificate, key, authority);
        SocketListener listener = SocketListener.bindAddress(parseAddress(), credentials, messages);
        messages.accept("listening on " + listener.getUrl());
        return listener;
    }
}

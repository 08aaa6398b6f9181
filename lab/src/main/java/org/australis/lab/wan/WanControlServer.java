package org.australis.lab.wan;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The emulator's control port. A connection carries one JSON request and one JSON response. */
final class WanControlServer implements AutoCloseable {
    static final int MAX_MESSAGE_BYTES = 1 << 16;
    static final int TIMEOUT_MILLIS = 30_000;

    private static final Logger LOG = LoggerFactory.getLogger(WanControlServer.class);

    record Request(@Nullable String token, @Nullable WanCommand command) {}

    /** Holds either {@code statistics}, or {@code errorCode} and {@code errorMessage}. */
    record Response(@Nullable WanStatistics statistics, AustralisException.Code errorCode, String errorMessage) {}

    private final WanNetwork network;
    private final byte[] token;
    private final ServerSocket serverSocket;

    WanControlServer(WanNetwork network, int port, String token) throws IOException {
        this.network = network;
        this.token = token.getBytes(StandardCharsets.UTF_8);
        serverSocket = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        Thread.ofPlatform().name("wan-control").daemon().start(this::acceptConnections);
    }

    private void acceptConnections() {
        while (!serverSocket.isClosed()) {
            try {
                Socket socket = serverSocket.accept();
                Thread.startVirtualThread(() -> serveConnection(socket));
            } catch (IOException exception) {
                LOG.debug("accept on the control port failed", exception);
            }
        }
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            byte[] request = socket.getInputStream().readNBytes(MAX_MESSAGE_BYTES);
            socket.getOutputStream().write(Json.encode(executeRequest(request)));
        } catch (IOException exception) {
            LOG.warn("a control connection failed: {}", exception.toString());
        }
    }

    private Response executeRequest(byte[] bytes) {
        try {
            Request request = Json.decode(bytes, Request.class);
            if (request.token() == null
                    || !MessageDigest.isEqual(token, request.token().getBytes(StandardCharsets.UTF_8))) {
                throw new AustralisException(
                        AustralisException.Code.UNAUTHORIZED, "the token does not match the cluster's admin.token");
            }
            if (request.command() == null) {
                throw AustralisException.invalid("the control request has no command");
            }
            WanStatistics statistics = network.executeCommand(request.command());
            if (!(request.command() instanceof WanCommand.GetStatistics)) {
                LOG.info("applied {}", request.command());
            }
            return new Response(statistics, AustralisException.Code.INTERNAL, "");
        } catch (AustralisException exception) {
            return new Response(null, exception.code(), String.valueOf(exception.getMessage()));
        }
    }

    @Override
    public void close() throws IOException {
        serverSocket.close();
    }
}

package org.australis.connectors.listen;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputContext;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.core.AustralisException;

/**
 * Reads each connection as a file. It reads one connection per sender at a time, in the order of their arrival, so a
 * sender that connects once per block cannot overtake itself.
 */
final class TcpListener implements SocketListener {
    private static final int BACKLOG = 1024;
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;
    private static final int KEEPALIVE_SECONDS = 2;
    private static final long WAIT_REPORT_DELAY_SECONDS = 2;

    private final ServerSocket server;
    private final String url;
    private final Semaphore permits;
    private final Consumer<String> messages;
    private final Set<Socket> connections = ConcurrentHashMap.newKeySet();

    TcpListener(ListenAddress address, ServerSocket server, int senderCount, Consumer<String> messages)
            throws IOException {
        this.server = server;
        this.messages = messages;
        server.bind(address.socketAddress(), BACKLOG);
        url = address.formatUrl(server.getLocalPort());
        permits = new Semaphore(senderCount);
    }

    @Override
    public String getUrl() {
        return url;
    }

    @Override
    public void readChunks(Input input, InputContext context) throws IOException {
        for (long number = 1; ; number++) {
            Socket socket = context.activity().waitForInput(server::accept);
            connections.add(socket);
            Input connection = input.withName(
                    "connection from " + socket.getInetAddress().getHostAddress() + ":" + socket.getPort());
            if (authenticateSender(socket, connection)) {
                acquirePermit(connection);
                long connectionNumber = number;
                context.tasks().accept(() -> RowChunk.EMPTY.withConnection(connectionNumber, false));
                context.activity().addBusyThread();
                Thread.ofPlatform()
                        .daemon()
                        .name("input-connection")
                        .start(() -> serveConnection(socket, connection, connectionNumber, context));
            }
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
        for (Socket socket : connections) {
            socket.close();
        }
    }

    private boolean authenticateSender(Socket socket, Input connection) throws IOException {
        try {
            if (socket instanceof SSLSocket tlsSocket) {
                // Keepalive probes free the permit of a remote sender that has lost power.
                socket.setKeepAlive(true);
                socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
                socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
                socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
                tlsSocket.startHandshake();
                socket.setSoTimeout(0);
            }
            return true;
        } catch (IOException exception) {
            messages.accept("refused " + connection.name() + ": " + exception.getMessage());
            connections.remove(socket);
            socket.close();
            return false;
        }
    }

    private void acquirePermit(Input connection) throws InterruptedIOException {
        try {
            if (!permits.tryAcquire(WAIT_REPORT_DELAY_SECONDS, TimeUnit.SECONDS)) {
                messages.accept(connection.name() + " waits until an earlier one ends; raise --senders to read both");
                permits.acquire();
            }
        } catch (InterruptedException exception) {
            throw new InterruptedIOException("interrupted while listening on " + url);
        }
    }

    private void serveConnection(Socket socket, Input connection, long number, InputContext context) {
        try {
            readConnection(
                    socket,
                    connection,
                    new InputContext(
                            context.rules(),
                            context.activity(),
                            task -> context.tasks().accept(() -> task.get().withConnection(number, false))));
            context.tasks().accept(() -> RowChunk.EMPTY.withConnection(number, true));
        } catch (CancellationException _) {
            // The reader is closed, so the command is ending.
        } finally {
            connections.remove(socket);
            context.activity().removeBusyThread();
            permits.release();
        }
    }

    /** An error that would fail a whole file ends only the connection, and counts as one bad row. */
    private void readConnection(Socket socket, Input connection, InputContext context) {
        try (socket) {
            context.readText(connection.withFraming(Input.Framing.PIPE), new ConnectionStream(socket.getInputStream()));
        } catch (ProtocolException exception) {
            messages.accept("refused " + connection.name() + ": " + exception.getMessage());
        } catch (IOException | RuntimeException exception) {
            String cause =
                    (exception instanceof AustralisException ? "" : connection.name() + ": ") + exception.getMessage();
            context.tasks()
                    .accept(() -> RowChunk.createRejected(new Rejection(url, Rejection.NO_LINE, null, cause, "")));
        }
    }
}

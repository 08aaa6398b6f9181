package org.australis.connectors.listen;

import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.australis.connectors.input.RowChunk;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Receives all connections of a stream socket on one thread, which waits for no sender. So each pass over them shows what had
 * arrived when it began.
 */
abstract sealed class ConnectionListener implements SocketListener permits TcpListener, UnixListener {
    static final int BACKLOG = 1024;
    private static final int MAX_CONNECTION_COUNT = 2048;
    private static final int READ_BYTES = 128 << 10;
    private static final long HANDSHAKE_TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    /** Any web page can send such a request to a loopback port. */
    private static final Pattern HTTP_REQUEST = Pattern.compile("(?:GET|HEAD|POST|PUT|OPTIONS) /");

    private static final int HEAD_LENGTH = "OPTIONS /".length();

    private static final class Connection {
        final SocketChannel channel;
        final SelectionKey key;
        final @Nullable TlsSession tls;

        /** It had not arrived by then. */
        final long absentNanos;

        /** The sink assigns one once the sender is authenticated. */
        long number = RowChunk.NO_CONNECTION;

        String head = "";

        /** Whether its TLS session may have records that the selector does not report. */
        boolean needsRead = true;

        Connection(SocketChannel channel, SelectionKey key, @Nullable TlsSession tls, long absentNanos) {
            this.channel = channel;
            this.key = key;
            this.tls = tls;
            this.absentNanos = absentNanos;
        }
    }

    private final ServerSocketChannel server;
    private final Consumer<String> messages;
    private final Selector selector = Selector.open();
    private final ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);

    /** In the order of their arrival. */
    private final List<Connection> connections = new ArrayList<>();

    /** Every connection that had arrived by then is accepted. */
    private long acceptedNanos = System.nanoTime();

    ConnectionListener(ServerSocketChannel server, Consumer<String> messages) throws IOException {
        this.server = server;
        this.messages = messages;
    }

    /** Configures an accepted connection. Returns null unless it uses TLS. */
    abstract @Nullable TlsSession prepareConnection(SocketChannel channel) throws IOException;

    @Override
    public final void receiveBytes(ByteSink sink) throws IOException {
        try {
            SelectionKey serverKey = server.configureBlocking(false).register(selector, 0);
            while (true) {
                long startNanos = System.nanoTime();
                serverKey.interestOps(canAccept(sink) ? SelectionKey.OP_ACCEPT : 0);
                selector.selectedKeys().clear();
                selector.select(POLL_INTERVAL_MILLIS);
                acceptConnections(sink, startNanos);
                sink.recordPoll(serveConnections(sink));
            }
        } catch (ClosedSelectorException exception) {
            throw new IOException(getUrl() + " is closed", exception);
        } finally {
            for (Connection connection : connections) {
                connection.channel.close();
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (server) {
            selector.close();
        }
    }

    private boolean canAccept(ByteSink sink) {
        return connections.size() < MAX_CONNECTION_COUNT && !sink.isFull();
    }

    private void acceptConnections(ByteSink sink, long startNanos) throws IOException {
        while (canAccept(sink)) {
            SocketChannel channel = server.accept();
            if (channel == null) {
                acceptedNanos = startNanos;
                return;
            }
            SelectionKey key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
            connections.add(new Connection(channel, key, prepareConnection(channel), acceptedNanos));
        }
    }

    /** Returns the time for {@link ByteSink#recordPoll}. A sender that is in its handshake may have rows from before its arrival. */
    private long serveConnections(ByteSink sink) throws IOException {
        Connection firstHandshake = null;
        for (Connection connection : connections) {
            if (connection.number == RowChunk.NO_CONNECTION && !tryAuthenticate(connection)) {
                boolean hasBegun = connection.tls != null && connection.tls.hasHandshakeBegun();
                firstHandshake = firstHandshake == null && hasBegun ? connection : firstHandshake;
                continue;
            }
            // A sender may have finished the earlier handshake and closed that connection, so this one must not
            // overtake it.
            if (connection.number == RowChunk.NO_CONNECTION && firstHandshake == null) {
                connection.number = sink.openConnection();
            }
            boolean canRead = connection.number != RowChunk.NO_CONNECTION && sink.canAppendBytes(connection.number);
            connection.needsRead |=
                    connection.key.interestOps() == 0 || selector.selectedKeys().contains(connection.key);
            connection.key.interestOps(canRead ? SelectionKey.OP_READ : 0);
            // The second read shows whether the first has taken all bytes.
            for (int index = 0; index < 2 && canRead && connection.needsRead && connection.channel.isOpen(); index++) {
                readConnection(connection, sink);
            }
            if (canRead && !connection.needsRead) {
                sink.recordDrain(connection.number);
            }
        }
        connections.removeIf(connection -> !connection.channel.isOpen());
        return firstHandshake == null ? acceptedNanos : firstHandshake.absentNanos;
    }

    /** Closes the connection if its handshake fails. */
    private boolean tryAuthenticate(Connection connection) throws IOException {
        TlsSession tls = connection.tls;
        long nowNanos = System.nanoTime();
        try {
            if (tls == null || tls.tryFinishHandshake(buffer.clear())) {
                return true;
            } else if (nowNanos - tls.getProgressNanos() > HANDSHAKE_TIMEOUT_NANOS) {
                throw new IOException("the handshake has timed out");
            }
        } catch (IOException exception) {
            Socket socket = connection.channel.socket();
            messages.accept("refused connection from " + socket.getInetAddress().getHostAddress() + ":"
                    + socket.getPort() + ": " + exception.getMessage());
            closeConnection(connection);
        }
        return false;
    }

    private void readConnection(Connection connection, ByteSink sink) throws IOException {
        boolean isOpen = false;
        String lossCause = null;
        buffer.clear();
        try {
            isOpen = connection.tls == null ? connection.channel.read(buffer) >= 0 : connection.tls.readBytes(buffer);
        } catch (IOException exception) {
            lossCause = "connection " + connection.number + ": " + exception.getMessage();
        }
        int count = buffer.position();
        connection.needsRead = count > 0;
        connection.head += new String(
                buffer.array(),
                0,
                Math.min(count, HEAD_LENGTH - connection.head.length()),
                StandardCharsets.ISO_8859_1);
        if (HTTP_REQUEST.matcher(connection.head).lookingAt()) {
            messages.accept(
                    "refused connection " + connection.number + ": expected lines of text, but found an HTTP request");
            isOpen = false;
        } else {
            sink.appendBytes(connection.number, buffer.array(), count);
            if (lossCause != null) {
                sink.reportLoss(connection.number, lossCause);
            }
        }
        if (!isOpen) {
            sink.endConnection(connection.number);
            closeConnection(connection);
        }
    }

    private static void closeConnection(Connection connection) throws IOException {
        if (connection.tls != null) {
            connection.tls.sendClosure();
        }
        connection.channel.close();
    }
}

package org.australis.connectors.listen;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Receives each connection of a stream socket on a thread of its own. */
abstract sealed class ConnectionListener implements SocketListener permits TcpListener, UnixListener {
    static final int BACKLOG = 1024;
    private static final int MAX_CONNECTION_COUNT = 2048;
    private static final int READ_BYTES = 64 << 10;

    /** Any web page can send such a request to a loopback port. */
    private static final Pattern HTTP_REQUEST = Pattern.compile("(?:GET|HEAD|POST|PUT|OPTIONS) /");

    private static final int HEAD_LENGTH = "OPTIONS /".length();

    final Consumer<String> messages;
    private final Semaphore permits = new Semaphore(MAX_CONNECTION_COUNT);
    private final Set<InputStream> connections = ConcurrentHashMap.newKeySet();

    ConnectionListener(Consumer<String> messages) {
        this.messages = messages;
    }

    /** Waits for the next authenticated connection. Closing the result closes it. */
    abstract InputStream acceptConnection() throws IOException;

    abstract void closeServer() throws IOException;

    @Override
    public final void receiveBytes(ByteSink sink) throws IOException {
        while (true) {
            permits.acquireUninterruptibly();
            InputStream stream = acceptConnection();
            connections.add(stream);
            long connection = sink.openConnection();
            Thread.ofPlatform()
                    .daemon()
                    .name("input-connection")
                    .start(() -> receiveConnection(stream, connection, sink));
        }
    }

    @Override
    public final void close() throws IOException {
        closeServer();
        for (InputStream stream : connections) {
            stream.close();
        }
    }

    private void receiveConnection(InputStream stream, long connection, ByteSink sink) {
        byte[] buffer = new byte[READ_BYTES];
        String head = "";
        try (stream) {
            for (int count; (count = stream.read(buffer)) >= 0; ) {
                head += new String(
                        buffer, 0, Math.min(count, HEAD_LENGTH - head.length()), StandardCharsets.ISO_8859_1);
                if (HTTP_REQUEST.matcher(head).lookingAt()) {
                    messages.accept(
                            "refused connection " + connection + ": expected lines of text, but found an HTTP request");
                    return;
                }
                sink.appendBytes(connection, buffer, count);
            }
        } catch (IOException exception) {
            sink.reportLoss("connection " + connection + ": " + exception.getMessage());
        } finally {
            sink.endConnection(connection);
            connections.remove(stream);
            permits.release();
        }
    }
}

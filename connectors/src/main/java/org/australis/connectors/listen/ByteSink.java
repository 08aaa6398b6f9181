package org.australis.connectors.listen;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.australis.connectors.input.Input;

/** Stores what a listener receives. Thread-safe. */
public interface ByteSink {
    boolean isFull();

    /** Begins a connection, and returns its number. Bytes outside connections have {@code RowChunk.NO_CONNECTION}. */
    long openConnection() throws IOException;

    /** Returns whether the listener may read more of a connection. */
    boolean canAppendBytes(long connection);

    /** Stores {@code bytes[0..length)}. Only outside connections does it wait while the sink is full. It fails once the sink is closed. */
    void appendBytes(long connection, byte[] bytes, int length) throws IOException;

    void endConnection(long connection);

    /** Declares that no byte of {@code connection} waits for the listener. */
    default void recordDrain(long connection) {}

    /** Declares that every sender whose input was waiting at {@code startNanos} has had bytes appended since, or has no more. */
    void recordPoll(long startNanos);

    /** Stores, after the bytes of {@code connection}, that input was sent but not received. That is one bad row and a gap. */
    default void reportLoss(long connection, String cause) throws IOException {
        byte[] text = (Input.WRITER_END + Input.LOSS_PREFIX + cause + "\n").getBytes(StandardCharsets.UTF_8);
        appendBytes(connection, text, text.length);
    }
}

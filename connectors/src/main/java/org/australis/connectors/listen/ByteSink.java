package org.australis.connectors.listen;

import java.io.IOException;

/** Stores what a listener receives. Thread-safe. */
public interface ByteSink {
    /** Begins a connection, and returns its number. Bytes outside connections have {@code RowChunk.NO_CONNECTION}. */
    long openConnection() throws IOException;

    /** Stores {@code bytes[0..length)}. It blocks while the sink is full, and fails once the sink is closed. */
    void appendBytes(long connection, byte[] bytes, int length) throws IOException;

    void endConnection(long connection);

    /** Reports input that was sent but not received, as one bad row. */
    void reportLoss(String cause);
}

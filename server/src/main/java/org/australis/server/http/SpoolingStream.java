package org.australis.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A response body whose writes go to a temporary file when the writer must not wait for a slow client. */
public final class SpoolingStream extends OutputStream {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpoolingStream.class);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int CHUNK_BYTES = 16 << 10;

    private final HttpExchange.ChunkStream target;
    private final BooleanSupplier needsSpooling;

    /** Null unless it has unsent bytes. */
    private @Nullable FileChannel spool;

    private long readPosition;
    private boolean isClosed;

    /** {@code needsSpooling} is polled during each wait for the client, and ends the wait if it is true. */
    public SpoolingStream(HttpExchange.ChunkStream target, BooleanSupplier needsSpooling) {
        this.target = target;
        this.needsSpooling = needsSpooling;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (spool == null && awaitClient()) {
            target.startChunk(Arrays.copyOfRange(bytes, offset, offset + length));
        } else if (length > 0) {
            appendToSpool(ByteBuffer.wrap(bytes, offset, length));
        }
    }

    /** Sends all written bytes to the client. Returns false if {@code needsSpooling} has ended the wait. */
    public boolean tryDrain() throws IOException {
        while (awaitClient()) {
            if (spool == null) {
                return true;
            }
            ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
            readPosition += spool.read(chunk, readPosition);
            target.startChunk(Arrays.copyOf(chunk.array(), chunk.position()));
            if (readPosition == spool.position()) {
                deleteSpool();
            }
        }
        return false;
    }

    @Override
    public void close() throws IOException {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try {
            tryDrain();
            target.close();
        } finally {
            deleteSpool();
        }
    }

    private boolean awaitClient() throws IOException {
        while (!target.awaitChunk(POLL_INTERVAL_NANOS)) {
            if (!isClosed && needsSpooling.getAsBoolean()) {
                return false;
            }
        }
        return true;
    }

    private void appendToSpool(ByteBuffer bytes) throws IOException {
        try {
            if (spool == null) {
                spool = FileChannel.open(
                        Files.createTempFile("australis-response-", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            while (bytes.hasRemaining()) {
                spool.write(bytes);
            }
        } catch (IOException exception) {
            LOGGER.warn("Disconnecting a slow HTTP client, whose response cannot be spooled: {}", exception.toString());
            target.abortResponse();
            deleteSpool();
            throw exception;
        }
    }

    private void deleteSpool() throws IOException {
        if (spool != null) {
            spool.close();
            spool = null;
            readPosition = 0;
        }
    }
}

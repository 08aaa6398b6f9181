package org.australis.connectors.webhook;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;

/**
 * The lock that admits one publisher to a state file. Its file has the position at which that state resumes, so that a standby can lease
 * the record while the holder is paused.
 */
final class PublisherLock implements AutoCloseable {
    private final Path path;
    private final FileChannel channel;

    PublisherLock(Path stateFile) throws IOException {
        path = Path.of(stateFile + ".publisher-lock");
        channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    boolean tryAcquire() throws IOException {
        return channel.tryLock() != null;
    }

    void acquire() throws IOException {
        channel.lock();
    }

    /** The position is written with its complement, since a concurrent read can see a part of the write. */
    void writePosition(long position) {
        try {
            channel.write(
                    ByteBuffer.allocate(2 * Long.BYTES)
                            .putLong(position)
                            .putLong(~position)
                            .flip(),
                    0);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + path, exception);
        }
    }

    OptionalLong readPosition() throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES);
        channel.read(bytes, 0);
        return bytes.getLong(0) == ~bytes.getLong(Long.BYTES)
                ? OptionalLong.of(bytes.getLong(0))
                : OptionalLong.empty();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}

package org.australis.runtime;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads with {@code O_DIRECT}, so that the page cache cannot hide damage of the device. */
final class DirectReads {
    private static final Logger LOG = LoggerFactory.getLogger(DirectReads.class);

    private DirectReads() {}

    /**
     * Fills {@code target}, which must hold zeros, or returns false if the file cannot be opened for direct I/O. If the device
     * fails the read, the zeros remain, and no checksum accepts them.
     */
    static boolean tryRead(Path path, long position, byte[] target) {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, getDirectOption());
                Arena arena = Arena.ofConfined()) {
            long blockBytes = Files.getFileStore(path).getBlockSize();
            int offset = (int) (position % blockBytes);
            ByteBuffer buffer = arena.allocate(
                            Math.ceilDiv((long) offset + target.length, blockBytes) * blockBytes, blockBytes)
                    .asByteBuffer();
            try {
                channel.read(buffer, position - offset);
            } catch (IOException exception) {
                // A file system that accepts the flag but not the read also fails for the first block, which throws.
                channel.read(buffer.clear().limit((int) blockBytes), 0);
                LOG.error(
                        "The device cannot read {} bytes at position {} of {}: {}",
                        target.length,
                        position,
                        path,
                        exception.getMessage());
                return true;
            }
            if (buffer.position() < offset + target.length) {
                return false;
            }
            buffer.get(offset, target);
            return true;
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
            return false;
        }
    }

    /** The option is in {@code jdk.unsupported}, for which javac has a warning that cannot be suppressed. */
    private static OpenOption getDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }
}

package org.australis.connectors.input;

import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** Reads a file that another process appends to. It fails if the file is truncated or replaced. */
final class GrowingFileStream extends FilterInputStream {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final Path path;
    private final @Nullable Object fileKey;
    private long position;

    GrowingFileStream(Path path) throws IOException {
        super(new FileInputStream(path.toFile()));
        this.path = path;
        fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count;
        while ((count = in.read(buffer, offset, length)) < 0) {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            if (!Objects.equals(attributes.fileKey(), fileKey)
                    || (attributes.isRegularFile() && attributes.size() < position)) {
                throw AustralisException.invalid(path + " was truncated or replaced after " + position
                        + " bytes; run the command again to continue with its new content");
            }
            try {
                Thread.sleep(POLL_INTERVAL);
            } catch (InterruptedException exception) {
                throw new InterruptedIOException("interrupted while following " + path);
            }
        }
        position += count;
        return count;
    }
}

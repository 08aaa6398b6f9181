package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's temporary directory. It is locked while the client runs, so a later client can delete it after a kill. */
record TemporaryDirectory(Path path, @Nullable DirectoryLock lock) implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TemporaryDirectory.class);
    private static final String PREFIX = "australis-client-";
    /** A younger directory may be between its creation and its lock. */
    private static final Duration MIN_ORPHAN_AGE = Duration.ofMinutes(1);

    /** Creates a directory in {@code parent} and deletes the orphans there. A read-only parent fails only on first use. */
    static TemporaryDirectory create(Path parent) {
        Path path = parent.resolve(PREFIX + UUID.randomUUID());
        DirectoryLock lock = null;
        try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent, PREFIX + "????????-????-????-????-*")) {
            Directories.createPrivate(path);
            lock = DirectoryLock.tryAcquire(path);
            for (Path sibling : siblings) {
                deleteIfOrphaned(sibling, path);
            }
        } catch (IOException exception) {
            LOG.debug("Cannot create {}: {}", path, exception.toString());
        }
        return new TemporaryDirectory(path, lock);
    }

    @Override
    public void close() {
        try (DirectoryLock _ = lock) {
            Directories.deleteRecursively(path);
        }
    }

    private static void deleteIfOrphaned(Path directory, Path ownDirectory) {
        try {
            PosixFileAttributes attributes =
                    Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
            if (attributes.isDirectory()
                    && attributes.owner().equals(Files.getOwner(ownDirectory))
                    && attributes
                            .lastModifiedTime()
                            .toInstant()
                            .isBefore(Instant.now().minus(MIN_ORPHAN_AGE))) {
                DirectoryLock lock = DirectoryLock.tryAcquire(directory);
                if (lock != null) {
                    new TemporaryDirectory(directory, lock).close();
                }
            }
        } catch (IOException | UncheckedIOException exception) {
            LOG.debug("Cannot delete {}: {}", directory, exception.toString());
        }
    }
}

package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.stream.Stream;
import org.australis.core.io.BootMemory;
import org.australis.core.io.BootRegisters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Boot memory in a tmpfs. Each data directory has a subdirectory there, with the value and a link back to it. */
final class TmpfsBootMemory implements BootMemory {
    static final Path DEFAULT_MOUNT = Path.of("/dev/shm");
    private static final Logger LOG = LoggerFactory.getLogger(TmpfsBootMemory.class);
    private static final String LINK_NAME = "data";

    private final Path directory;
    private final Path valuePath;

    /** Only this process writes the file, so it is read once. A later read must not fail for lack of a file descriptor. */
    private byte @Nullable [] lastValue;

    private boolean isLoaded;

    private TmpfsBootMemory(Path directory) {
        this.directory = directory;
        valuePath = directory.resolve("value");
    }

    /** Returns the memory of an existing {@code dataDirectory}, or {@link BootMemory#NONE} if {@code mount} is unusable. */
    static BootMemory open(Path mount, Path dataDirectory) {
        try {
            Path realDirectory = dataDirectory.toRealPath();
            Path root = Directories.createUserDirectory(mount.toRealPath(), "australis-boot", Path.of("/proc/self"));
            deleteOrphans(root);
            Path directory =
                    root.resolve(UUID.nameUUIDFromBytes(realDirectory.toString().getBytes(StandardCharsets.UTF_8))
                            .toString());
            Directories.createPrivate(directory);
            if (!Files.isSymbolicLink(directory.resolve(LINK_NAME))) {
                Files.createSymbolicLink(directory.resolve(LINK_NAME), realDirectory);
            }
            return new TmpfsBootMemory(directory);
        } catch (IOException exception) {
            LOG.info(
                    "Cannot use {} ({}): after a restart, ingest commits need the catalog",
                    mount,
                    exception.toString());
            return BootMemory.NONE;
        }
    }

    BootRegisters openRegisters() {
        return new TmpfsBootRegisters(directory);
    }

    @Override
    public synchronized byte @Nullable [] read() {
        if (!isLoaded) {
            try {
                lastValue = Files.exists(valuePath) ? Files.readAllBytes(valuePath) : null;
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot read " + valuePath, exception);
            }
            isLoaded = true;
        }
        return lastValue == null ? null : lastValue.clone();
    }

    @Override
    public synchronized void write(byte[] value) {
        lastValue = value.clone();
        isLoaded = true;
        Path temporaryPath = valuePath.resolveSibling("value.tmp");
        try {
            Files.move(Files.write(temporaryPath, value), valuePath, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            LOG.warn("Cannot write {}: {}", valuePath, exception.toString());
            Directories.deleteRecursively(valuePath);
        }
    }

    /** Deletes the values of data directories that no longer exist. */
    private static void deleteOrphans(Path root) {
        try (Stream<Path> directories = Files.list(root)) {
            directories
                    .filter(directory -> Files.exists(directory.resolve(LINK_NAME), LinkOption.NOFOLLOW_LINKS)
                            && Files.notExists(directory.resolve(LINK_NAME)))
                    .forEach(Directories::deleteRecursively);
        } catch (IOException | UncheckedIOException exception) {
            LOG.debug("Cannot delete the orphans in {}: {}", root, exception.toString());
        }
    }
}

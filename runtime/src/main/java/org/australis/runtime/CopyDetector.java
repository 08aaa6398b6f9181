package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.australis.core.storage.RestoreMarkers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a data directory consists of copied files. The empty file in {@code identity/} is named by its own inode
 * number and creation time, which no copy keeps. A snapshot of a volume keeps both.
 */
final class CopyDetector {
    private static final Logger LOG = LoggerFactory.getLogger(CopyDetector.class);

    private CopyDetector() {}

    /**
     * Adds one of the {@link RestoreMarkers} if the locked {@code dataDirectory} is a copy. It writes only empty files.
     *
     * @throws UncheckedIOException if this copy or a later one could stay undetected
     */
    static void recordCopy(Path dataDirectory) {
        Path identityDirectory = dataDirectory.resolve("identity");
        Path markerDirectory = dataDirectory.resolve(RestoreMarkers.DIRECTORY);
        Path temporaryFile = identityDirectory.resolve("identity.tmp");
        boolean hasValidIdentity = false;
        try {
            Directories.createPrivate(identityDirectory);
            Directories.createPrivate(markerDirectory);
            Files.deleteIfExists(temporaryFile);
            for (Path file : listFiles(identityDirectory)) {
                if (!file.endsWith(computeIdentity(file))) {
                    LOG.info("The data directory {} has been copied or restored", dataDirectory);
                    Files.move(file, markerDirectory.resolve(UUID.randomUUID().toString()));
                    DiskSyncer.syncDirectory(markerDirectory);
                }
            }
            List<Path> validFiles = listFiles(identityDirectory);
            hasValidIdentity = !validFiles.isEmpty();
            // A restore in place skips a file that is unchanged, so each start replaces it.
            Files.createFile(temporaryFile);
            Files.move(temporaryFile, identityDirectory.resolve(computeIdentity(temporaryFile)));
            for (Path file : validFiles) {
                Files.delete(file);
            }
            DiskSyncer.syncDirectory(identityDirectory);
        } catch (IOException exception) {
            if (!hasValidIdentity) {
                throw new UncheckedIOException(
                        "cannot check whether " + dataDirectory + " has been restored: " + exception, exception);
            }
            LOG.warn("Cannot replace the file in {}: {}", identityDirectory, exception.toString());
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }

    private static String computeIdentity(Path file) throws IOException {
        return Files.getAttribute(file, "unix:ino") + "-"
                + Files.readAttributes(file, BasicFileAttributes.class)
                        .creationTime()
                        .to(TimeUnit.NANOSECONDS);
    }
}

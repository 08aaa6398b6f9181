package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** Operations on directory trees. */
public final class Directories {
    private Directories() {}

    /** Durably creates a directory and its missing ancestors with access for the owner only. */
    public static void createPrivate(Path directory) throws IOException {
        List<Path> missingDirectories = Stream.iterate(
                        directory.toAbsolutePath(), path -> path != null && !Files.isDirectory(path), Path::getParent)
                .toList();
        createUnsynced(directory);
        for (Path path : missingDirectories) {
            DiskSyncer.syncDirectory(DiskSyncer.getParent(path));
        }
    }

    /** Syncs a file, or the entries of a directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Renames a complete file, so that a power loss leaves {@code target} with its old content or, after the return, the new one. */
    public static void moveDurably(Path source, Path target) throws IOException {
        syncPath(source);
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        Path directory = DiskSyncer.getParent(target.toAbsolutePath());
        // A directory that is only writable cannot be opened.
        if (Files.isReadable(directory)) {
            DiskSyncer.syncDirectory(directory);
        }
    }

    /** Like {@link #createPrivate}, for an event loop, which must not wait for a sync. */
    static void createUnsynced(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
    }

    /** Creates the private directory {@code prefix-UID} in a shared {@code parent}. Throws unless the owner of {@code ownFile} owns it. */
    static Path createUserDirectory(Path parent, String prefix, Path ownFile) throws IOException {
        Object userId = Files.getAttribute(ownFile, "unix:uid");
        Path directory = parent.resolve(prefix + "-" + userId);
        createPrivate(directory);
        if (!userId.equals(Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS))) {
            throw new IOException(directory + " is not owned by user " + userId);
        }
        return directory;
    }

    /** Deletes a file or a directory tree, if it exists. Symbolic links are not followed. */
    public static void deleteRecursively(Path path) {
        try {
            if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
                try (Stream<Path> entries = Files.list(path)) {
                    entries.toList().forEach(Directories::deleteRecursively);
                }
            }
            Files.deleteIfExists(path);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot delete " + path, exception);
        }
    }
}

package org.australis.connectors.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a growing file across a rename.
 *
 * @param directory the real path of its directory
 * @param creationTime the time of the last modification, if the file system stores none
 * @param head its first bytes, in hexadecimal
 * @param observationMillis when it had the followed path
 */
public record FileIdentity(String directory, long inode, String creationTime, String head, long observationMillis) {
    private static final int MAX_HEAD_BYTES = 1024;

    /** Returns null if {@code path} does not exist. */
    public static @Nullable FileIdentity readIdentity(Path path) throws IOException {
        try (InputStream stream = Files.newInputStream(path)) {
            return new FileIdentity(
                    String.valueOf(path.toRealPath().getParent()),
                    (long) Files.getAttribute(path, "unix:ino"),
                    Files.readAttributes(path, BasicFileAttributes.class)
                            .creationTime()
                            .toString(),
                    HexFormat.of().formatHex(stream.readNBytes(MAX_HEAD_BYTES)),
                    System.currentTimeMillis());
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** Returns whether {@code later} is this file, after any appends. */
    boolean isContinuedBy(@Nullable FileIdentity later) {
        return later != null && later.inode == inode && later.head.startsWith(head);
    }

    /** Returns whether {@code later} has this inode and, if the file system stores one, this creation time. */
    boolean isSameFile(FileIdentity later) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(Path.of(later.directory), BasicFileAttributes.class);
        return later.inode == inode
                && (later.creationTime.equals(creationTime)
                        || attributes.creationTime().equals(attributes.lastModifiedTime()));
    }

    /** Returns whether the heads differ in a byte that both have. */
    boolean divergesFrom(FileIdentity other) {
        return !head.startsWith(other.head) && !other.head.startsWith(head);
    }

    /** Returns whether {@code head} is not empty and {@code copy} begins with it. */
    boolean matchesHead(Path copy) throws IOException {
        return !head.isEmpty()
                && FilePrefix.fromBytes(HexFormat.of().parseHex(head)).matchesFile(copy);
    }

    /** Searches the file's directory. The creation time excludes another file that has reused the inode. */
    @Nullable
    Path findRenamedFile() throws IOException {
        if (!Files.isReadable(Path.of(directory))) {
            return null;
        }
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(Path.of(directory), this::hasInode)) {
            for (Path path : paths) {
                FileIdentity candidate =
                        Files.isRegularFile(path) && Files.isReadable(path) ? readIdentity(path) : null;
                if (isContinuedBy(candidate)
                        && Objects.requireNonNull(candidate).creationTime.equals(creationTime)) {
                    return path;
                }
            }
        }
        return null;
    }

    private boolean hasInode(Path path) throws IOException {
        try {
            return (long) Files.getAttribute(path, "unix:ino", LinkOption.NOFOLLOW_LINKS) == inode;
        } catch (NoSuchFileException _) {
            return false;
        }
    }
}

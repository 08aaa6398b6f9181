package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.storage.IntactSectors;

/**
 * Files of a node's storage as a kill at one moment would have left them. Hard links keep them readable after a rename or a deletion,
 * and their sizes and headers are recorded, so later appends and syncs change nothing.
 */
public final class FileSnapshot {
    /** Holds the links, in the data directory. The node deletes it at its start. */
    public static final String DIRECTORY = "snapshots";

    /** One file. {@code version} differs for any other content that its path has on this node. */
    public record Entry(String path, long size, String version) {}

    /** What the event loop knows of a file. {@code isIntact} tells whether its link still has the bytes between {@code head} and {@code size}. */
    record Capture(
            String path,
            long size,
            @SuppressWarnings("ArrayRecordComponent") byte[] head,
            BooleanSupplier isIntact) {}

    private final Path root;
    private final Path directory;
    private final List<Capture> captures;

    FileSnapshot(Path root, List<Capture> captures) {
        this.root = root;
        this.captures = captures;
        directory = root.resolve(DIRECTORY).resolve(UUID.randomUUID().toString());
    }

    /** Call it on the writer thread, after the operations that precede the captures and before any later one. */
    void createLinks() throws IOException {
        try {
            Directories.createUnsynced(directory);
            for (int index = 0; index < captures.size(); index++) {
                Files.createLink(
                        getLink(index), root.resolve(captures.get(index).path()));
            }
        } catch (IOException exception) {
            deleteLinks();
            throw exception;
        }
    }

    /** Returns false if a truncation or an overwrite may have changed what an earlier read has returned. Call it on the event loop. */
    public boolean isIntact() {
        return captures.stream().allMatch(capture -> capture.isIntact().getAsBoolean());
    }

    /** Returns the files in the order of their indexes. It blocks, as do the following methods. */
    public List<Entry> listEntries() {
        return IntStream.range(0, captures.size()).mapToObj(this::readEntry).toList();
    }

    /** Returns fewer than {@code maxLength} bytes only at the end of the file. Unreadable bytes are zeros, which the checksums show as damage. */
    public byte[] readBytes(int fileIndex, long position, int maxLength) {
        if (fileIndex < 0 || fileIndex >= captures.size() || position < 0) {
            throw AustralisException.invalid("the snapshot has no position " + position + " in file " + fileIndex);
        }
        Capture capture = captures.get(fileIndex);
        byte[] bytes = new byte[Math.clamp(capture.size() - position, 0, maxLength)];
        try {
            IntactSectors.readRange(
                    (from, target, offset, length) ->
                            BufferedFile.readByPath(getLink(fileIndex), from, target, offset, length),
                    position,
                    bytes,
                    0,
                    bytes.length);
        } catch (UncheckedIOException exception) {
            throw createReadError(capture, Objects.requireNonNull(exception.getCause()));
        }
        if (position < capture.head().length) {
            int offset = (int) position;
            System.arraycopy(capture.head(), offset, bytes, 0, Math.min(bytes.length, capture.head().length - offset));
        }
        return bytes;
    }

    public void deleteLinks() {
        Directories.deleteRecursively(directory);
    }

    private Entry readEntry(int fileIndex) {
        Capture capture = captures.get(fileIndex);
        try {
            BasicFileAttributes attributes = Files.readAttributes(getLink(fileIndex), BasicFileAttributes.class);
            return new Entry(
                    capture.path(),
                    capture.size(),
                    attributes.fileKey() + " " + attributes.lastModifiedTime() + " " + capture.size());
        } catch (IOException exception) {
            throw createReadError(capture, exception);
        }
    }

    private Path getLink(int fileIndex) {
        return directory.resolve(Integer.toString(fileIndex));
    }

    private static AustralisException createReadError(Capture capture, IOException cause) {
        return new AustralisException(
                AustralisException.Code.UNAVAILABLE,
                "cannot read the snapshot of " + capture.path() + ": " + cause,
                cause);
    }
}

package org.australis.server.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.australis.catalog.CatalogImage;
import org.australis.core.AustralisException;
import org.australis.runtime.Directories;
import org.australis.server.backup.Manifest.StoredFile;
import org.jspecify.annotations.Nullable;

/** The blocks of a backup, each in a file that its SHA-256 names. A file never changes, so copies of a backup may share it. Thread-safe. */
final class BlockStore {
    static final String DIRECTORY = "blocks";

    private final Path directory;

    BlockStore(Path backupDirectory) {
        directory = backupDirectory.resolve(DIRECTORY);
    }

    static String computeHash(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    boolean hasIntactBlock(String hash) {
        return tryReadBlock(hash) != null;
    }

    /** Returns null unless the block is intact. */
    byte @Nullable [] tryReadBlock(String hash) {
        try {
            byte[] bytes = readBlock(hash);
            return bytes.length > 0 ? bytes : null;
        } catch (AustralisException _) {
            return null;
        }
    }

    /** Throws CORRUPT unless the block is intact. */
    byte[] readBlock(String hash) {
        Path path = getPath(hash);
        try {
            byte[] bytes = Files.size(path) > BackupMethods.BLOCK_BYTES ? new byte[0] : Files.readAllBytes(path);
            if (!computeHash(bytes).equals(hash)) {
                throw AustralisException.corrupt("the backup is damaged: " + path + " does not match its checksum");
            }
            return bytes;
        } catch (NoSuchFileException _) {
            throw AustralisException.corrupt("the backup is incomplete: " + path + " is missing");
        } catch (IOException exception) {
            throw new AustralisException(
                    AustralisException.Code.CORRUPT, "cannot read " + path + ": " + exception, exception);
        }
    }

    CatalogImage readCatalog(StoredFile file) {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
        file.blockHashes().forEach(hash -> bytes.put(readBlock(hash)));
        return CatalogImage.decodeImage(bytes.array());
    }

    /** Returns when the block is durable. */
    void writeBlock(String hash, byte[] bytes) {
        replaceFile(getPath(hash), bytes);
    }

    /** Deletes all other blocks, and the temporary files of interrupted backups. */
    void retainBlocks(Set<String> hashes) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            paths.filter(path -> Files.isRegularFile(path) && !hashes.contains(String.valueOf(path.getFileName())))
                    .toList()
                    .forEach(Directories::deleteRecursively);
        }
    }

    /** Writes a file of the backup atomically and durably, with access for its owner only. */
    void replaceFile(Path path, byte[] bytes) {
        try {
            Directories.createPrivate(
                    Objects.requireNonNull(path.toAbsolutePath().getParent()));
            Directories.moveDurably(Files.write(Files.createTempFile(directory, "", ".tmp"), bytes), path);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + path, exception);
        }
    }

    private Path getPath(String hash) {
        if (!hash.matches("[0-9a-f]{64}")) {
            throw AustralisException.corrupt("the backup is damaged: '" + hash + "' is not the name of a block");
        }
        return directory.resolve(hash.substring(0, 2)).resolve(hash);
    }
}

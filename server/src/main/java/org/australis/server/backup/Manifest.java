package org.australis.server.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.server.backup.BackupMethods.PausedStream;

/**
 * The content of a backup. Its file is replaced last, so an interrupted backup leaves the previous one. The file has a line with the
 * format, its version and the SHA-256 of the rest, and then this record as JSON.
 *
 * @param time the wall clock of the command before the first capture
 * @param restoredCatalogId the id of a catalog that is restored from this backup. Nodes with another history refuse to follow it.
 * @param regionsByNode the nodes to which the catalog assigns a copy
 */
record Manifest(
        long time,
        long catalogId,
        long restoredCatalogId,
        Map<String, String> regionsByNode,
        List<PausedStream> pausedStreams,
        StoredFile catalog,
        List<StoredFile> files) {
    static final String FILE_NAME = "manifest";

    private static final String FORMAT = "australis-backup";
    private static final int VERSION = 1;

    /** See {@link BackupMethods.SourceFile}. */
    record StoredFile(String path, long size, String version, List<String> blockHashes) {}

    /** Throws NOT_FOUND, CORRUPT or INVALID unless {@code directory} has an intact manifest of this version. */
    static Manifest readManifest(Path directory) throws IOException {
        Path path = directory.resolve(FILE_NAME);
        if (!Files.isRegularFile(path)) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND, directory + " is not a complete backup: it has no " + FILE_NAME);
        }
        byte[] bytes = Files.readAllBytes(path);
        int headerLength = Math.min(bytes.length, formatHeader(new byte[0]).length());
        String header = new String(bytes, 0, headerLength, StandardCharsets.ISO_8859_1);
        byte[] body = Arrays.copyOfRange(bytes, headerLength, bytes.length);
        if (header.matches("(?s)" + FORMAT + " (?!" + VERSION + " )[0-9]+ .*")) {
            throw AustralisException.invalid(path + " does not have format version " + VERSION
                    + "; use the release of Australis that has written it");
        }
        if (!header.equals(formatHeader(body))) {
            throw AustralisException.corrupt("the backup is damaged: " + path + " does not match its checksum");
        }
        return Json.decode(body, Manifest.class);
    }

    byte[] encodeManifest() {
        byte[] body = Json.encode(this);
        byte[] header = formatHeader(body).getBytes(StandardCharsets.ISO_8859_1);
        return ByteBuffer.allocate(header.length + body.length)
                .put(header)
                .put(body)
                .array();
    }

    List<StoredFile> listAllFiles() {
        return Stream.concat(Stream.of(catalog), files.stream()).toList();
    }

    Set<String> collectBlockHashes() {
        return listAllFiles().stream()
                .flatMap(file -> file.blockHashes().stream())
                .collect(Collectors.toSet());
    }

    String describeContent() {
        return "backup of " + Timestamps.format(time) + " with "
                + listAllFiles().size() + " files and "
                + listAllFiles().stream().mapToLong(StoredFile::size).sum() + " bytes";
    }

    private static String formatHeader(byte[] body) {
        return FORMAT + " " + VERSION + " " + BlockStore.computeHash(body) + "\n";
    }
}

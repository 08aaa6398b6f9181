package org.australis.server.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.protocol.source.LogPosition;
import org.australis.server.backup.BackupMethods.PausedStream;

/**
 * The content of a backup. Its file is replaced last, so an interrupted backup leaves the previous one. The file has a line with the
 * format, its version and the SHA-256 of the rest, and then this record as JSON.
 *
 * @param time the wall clock of the command before the first capture
 * @param restoredCatalogId the id of a catalog that is restored from this backup. Nodes with another history refuse to follow it.
 * @param regionsByNode the nodes to which the catalog assigns a copy
 * @param logEnds empty in format version 1
 */
record Manifest(
        long time,
        long catalogId,
        long restoredCatalogId,
        Map<String, String> regionsByNode,
        List<PausedStream> pausedStreams,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<LogEnd> logEnds,
        StoredFile catalog,
        List<StoredFile> files) {
    static final String FILE_NAME = "manifest";

    private static final String FORMAT = "australis-backup";
    private static final int VERSION = 2;
    private static final int FIRST_VERSION = 1;

    /** The last committed entry of an ingest partition. {@code tableCreationTime} tells it from that of a later table of the same name. */
    record LogEnd(PartitionId partition, long tableCreationTime, LogPosition position) {}

    /** See {@link BackupMethods.SourceFile}. */
    record StoredFile(String path, long size, String version, List<String> blockHashes) {}

    /** Throws NOT_FOUND, CORRUPT or INVALID unless {@code directory} has an intact manifest of this or an earlier version. */
    static Manifest readManifest(Path directory) throws IOException {
        Path path = directory.resolve(FILE_NAME);
        if (!Files.isRegularFile(path)) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND, directory + " is not a complete backup: it has no " + FILE_NAME);
        }
        byte[] bytes = Files.readAllBytes(path);
        int headerLength =
                Math.min(bytes.length, formatHeader(VERSION, new byte[0]).length());
        String header = new String(bytes, 0, headerLength, StandardCharsets.ISO_8859_1);
        byte[] body = Arrays.copyOfRange(bytes, headerLength, bytes.length);
        if (header.matches("(?s)" + FORMAT + " (?![" + FIRST_VERSION + "-" + VERSION + "] )[0-9]+ .*")) {
            throw AustralisException.invalid(path + " does not have format version " + FIRST_VERSION + " to " + VERSION
                    + "; use the release of Australis that has written it");
        }
        if (IntStream.rangeClosed(FIRST_VERSION, VERSION)
                .noneMatch(version -> header.equals(formatHeader(version, body)))) {
            throw AustralisException.corrupt("the backup is damaged: " + path + " does not match its checksum");
        }
        return Json.decode(body, Manifest.class);
    }

    byte[] encodeManifest() {
        byte[] body = Json.encode(this);
        byte[] header = formatHeader(VERSION, body).getBytes(StandardCharsets.ISO_8859_1);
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

    private static String formatHeader(int version, byte[] body) {
        return FORMAT + " " + version + " " + BlockStore.computeHash(body) + "\n";
    }
}

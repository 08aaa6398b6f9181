package org.australis.connectors.ingest;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** The digest of the first {@code byteCount} bytes of a file. If they include a row, it identifies a copy of the file. */
record FilePrefix(int byteCount, String digest) {
    private static final int MAX_BYTE_COUNT = 4 << 20;

    static FilePrefix readPrefix(Path path) throws IOException {
        try (InputStream stream = Files.newInputStream(path)) {
            return readPrefix(stream, MAX_BYTE_COUNT);
        }
    }

    boolean matchesFile(Path path, boolean isCompressed) throws IOException {
        try (InputStream file = Files.newInputStream(path);
                InputStream stream = isCompressed ? new GZIPInputStream(file) : file) {
            return equals(readPrefix(stream, byteCount));
        } catch (NoSuchFileException | EOFException | ZipException _) {
            return false;
        }
    }

    private static FilePrefix readPrefix(InputStream stream, int maxByteCount) throws IOException {
        byte[] bytes = stream.readNBytes(maxByteCount);
        return new FilePrefix(bytes.length, UUID.nameUUIDFromBytes(bytes).toString());
    }
}

package org.australis.connectors.ingest;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** The digest of the first {@code byteCount} bytes of a file. If they include a row, it identifies a copy of the file. */
record FilePrefix(int byteCount, String digest) {
    private static final int MAX_BYTE_COUNT = 4 << 20;

    /** Returns null if {@code path} does not exist or cannot be decompressed. */
    static @Nullable FilePrefix readPrefix(Path path) throws IOException {
        return readPrefix(path, MAX_BYTE_COUNT);
    }

    /** Like {@link #readPrefix(Path)}, but accepts a gzip file that is still being written. */
    static @Nullable FilePrefix readAvailablePrefix(Path path) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (InputStream stream = RotatedFiles.openFile(path)) {
            byte[] buffer = new byte[8192];
            int count;
            while ((count = stream.read(buffer, 0, Math.min(buffer.length, MAX_BYTE_COUNT - content.size()))) > 0) {
                content.write(buffer, 0, count);
            }
        } catch (EOFException _) {
            // The content ends where the compressor has stopped.
        } catch (NoSuchFileException | AccessDeniedException | ZipException _) {
            return null;
        }
        return fromBytes(content.toByteArray());
    }

    boolean matchesFile(Path path) throws IOException {
        return equals(readPrefix(path, byteCount));
    }

    private static @Nullable FilePrefix readPrefix(Path path, int maxByteCount) throws IOException {
        try (InputStream stream = RotatedFiles.openFile(path)) {
            return fromBytes(stream.readNBytes(maxByteCount));
        } catch (NoSuchFileException | AccessDeniedException | EOFException | ZipException _) {
            return null;
        }
    }

    static FilePrefix fromBytes(byte[] bytes) {
        return new FilePrefix(bytes.length, UUID.nameUUIDFromBytes(bytes).toString());
    }
}

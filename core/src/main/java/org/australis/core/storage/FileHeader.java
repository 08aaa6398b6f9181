package org.australis.core.storage;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The first 8 bytes of a {@link RecordFile}: the magic, a uint8 version and a 24-bit checksum of both. The checksum
 * tells damage from another format. The top bit of the version says that a {@link SyncMarker} follows.
 *
 * @param hasSyncMarker false in the files of the first release
 */
record FileHeader(String magic, int version, boolean hasSyncMarker) {
    static final int BYTES = 8;

    private static final int MAGIC_BYTES = 4;
    private static final int SYNC_MARKER_FLAG = 0x80;

    /** Returns null if the header is incomplete or damaged. */
    static @Nullable FileHeader tryRead(Storage.File file) {
        byte[] bytes = file.size() < BYTES ? null : RecordFile.tryReadRange(file, 0, BYTES);
        if (bytes == null) {
            return null;
        }
        WireReader reader = new WireReader(bytes);
        byte[] magic = reader.readRaw(MAGIC_BYTES);
        int encodedVersion = reader.readInt();
        int versionByte = encodedVersion & 0xFF;
        // Builds before the first release wrote no checksum. Unlike after damage, a valid record follows.
        boolean lacksChecksum = encodedVersion > 0
                && encodedVersion < SYNC_MARKER_FLAG
                && RecordFile.tryRead(file, BYTES, file.size()) != null;
        if (encodedVersion != encodeVersion(magic, versionByte) && !lacksChecksum) {
            return null;
        }
        return new FileHeader(
                new String(magic, StandardCharsets.US_ASCII),
                versionByte & ~SYNC_MARKER_FLAG,
                (versionByte & SYNC_MARKER_FLAG) != 0);
    }

    /**
     * Returns whether the 8 bytes after the header are zeros, as far as they exist. They hold the synced size or, in a
     * file without a marker, the length and checksum of the first record. So no sync of such a file has completed.
     */
    static boolean isUnwritten(Storage.File file) {
        int length = Math.clamp(file.size() - BYTES, 0, Long.BYTES);
        return length == 0 || Arrays.equals(RecordFile.tryReadRange(file, BYTES, length), new byte[length]);
    }

    void write(WireWriter writer) {
        byte[] magicBytes = magic.getBytes(StandardCharsets.US_ASCII);
        writer.writeRaw(magicBytes, 0, magicBytes.length);
        writer.writeInt(encodeVersion(magicBytes, hasSyncMarker ? version | SYNC_MARKER_FLAG : version));
    }

    /** Throws INVALID unless {@code format}, which is null for an unknown magic, includes this version. */
    void requireReadable(String path, @Nullable FileFormat format) {
        if (format != null && version >= format.oldestVersion() && version <= format.version()) {
            return;
        }
        String cause = format == null
                ? "the unknown format " + magic
                : "format version " + version + "; expected "
                        + (format.oldestVersion() < format.version() ? format.oldestVersion() + " to " : "")
                        + format.version();
        throw AustralisException.invalid(path + " has " + cause
                + ". Another release of Australis has written it; run that release, or use another directory");
    }

    private static int encodeVersion(byte[] magic, int versionByte) {
        CRC32C checksum = new CRC32C();
        checksum.update(magic);
        checksum.update(versionByte);
        return versionByte | (int) checksum.getValue() << Byte.SIZE;
    }
}

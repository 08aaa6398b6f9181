package org.australis.core.storage;

import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file of checksummed records. The header is the format's magic, its uint8 version and a 24-bit checksum
 * of both. A record is an int32 length, the CRC32C of the length and payload, and the payload.
 */
public final class RecordFile {
    public static final int HEADER_BYTES = 8;
    public static final int RECORD_OVERHEAD_BYTES = 8;

    /** Receives the records of a file. */
    public interface Visitor {
        void visit(long position, byte[] payload);
    }

    private final String path;
    private final Storage.File file;

    private RecordFile(String path, Storage.File file) {
        this.path = path;
        this.file = file;
    }

    /**
     * Opens or creates a file. Call {@link #recover} before appending to an existing one.
     *
     * @throws AustralisException CORRUPT if the magic differs or the header is damaged, or INVALID if the version does
     */
    public static RecordFile open(Storage storage, String path, FileFormat format) {
        Storage.File file = storage.open(path);
        boolean isNew = file.size() < HEADER_BYTES;
        try {
            return open(file, path, format);
        } catch (UncheckedIOException exception) {
            file.close();
            if (isNew) {
                // On a full disk, a file without a header would fail every recovery.
                storage.delete(path);
            }
            throw exception;
        }
    }

    /** Like {@link #open(Storage, String, FileFormat)}, on an open {@code file}. {@code path} names it in errors. */
    public static RecordFile open(Storage.File file, String path, FileFormat format) {
        byte[] magic = format.magic().getBytes(StandardCharsets.US_ASCII);
        if (file.size() < HEADER_BYTES) {
            WireWriter header = new WireWriter(HEADER_BYTES);
            header.writeRaw(magic, 0, magic.length);
            header.writeInt(encodeVersion(magic, format.version()));
            file.truncate(0);
            file.append(header.array(), 0, header.size());
            return new RecordFile(path, file);
        }
        WireReader header = new WireReader(readRange(file, 0, HEADER_BYTES));
        if (!Arrays.equals(header.readRaw(magic.length), magic)) {
            file.close();
            throw AustralisException.corrupt(path + " does not begin with the magic " + format.magic());
        }
        int encodedVersion = header.readInt();
        int version = encodedVersion & 0xFF;
        if (version != format.version()) {
            file.close();
            // A damaged file is replaced from a peer, but one that another release has written must be kept.
            throw encodedVersion == encodeVersion(magic, version)
                    ? AustralisException.invalid(
                            path + " has format version " + version + "; expected " + format.version())
                    : AustralisException.corrupt(path + " has a torn or damaged header");
        }
        return new RecordFile(path, file);
    }

    public long size() {
        return file.size();
    }

    /** Visits the valid records in order and truncates the file after them. Returns the number of bytes removed. */
    public long recover(Visitor visitor) {
        long position = HEADER_BYTES;
        for (byte[] payload = tryRead(position); payload != null; payload = tryRead(position)) {
            visitor.visit(position, payload);
            position += RECORD_OVERHEAD_BYTES + payload.length;
        }
        long removedBytes = file.size() - position;
        if (removedBytes > 0) {
            file.truncate(position);
        }
        return removedBytes;
    }

    /** Appends a record and returns its position. */
    public long append(byte[] payload) {
        return append(payload, payload.length);
    }

    /** Appends the first {@code length} bytes of {@code payload} as a record and returns its position. */
    public long append(byte[] payload, int length) {
        WireWriter record = new WireWriter(RECORD_OVERHEAD_BYTES + length);
        record.writeInt(length);
        record.writeInt(computeChecksum(record.array(), payload, length));
        record.writeRaw(payload, 0, length);
        long position = file.size();
        file.append(record.array(), 0, record.size());
        return position;
    }

    /** Returns the payload of the record at {@code position}, or throws CORRUPT. */
    public byte[] read(long position) {
        byte[] payload = tryRead(position);
        if (payload == null) {
            throw AustralisException.corrupt(path + " has a truncated or corrupt record at byte " + position);
        }
        return payload;
    }

    /** Removes the record at {@code position} and all later ones. */
    public void truncate(long position) {
        file.truncate(position);
    }

    public void sync(Runnable callback) {
        file.sync(callback);
    }

    public void close() {
        file.close();
    }

    private byte @Nullable [] tryRead(long position) {
        long availableBytes = file.size() - position - RECORD_OVERHEAD_BYTES;
        if (availableBytes < 0) {
            return null;
        }
        byte[] header = readRange(file, position, RECORD_OVERHEAD_BYTES);
        WireReader reader = new WireReader(header);
        int length = reader.readInt();
        if (length < 0 || length > availableBytes) {
            return null;
        }
        byte[] payload = readRange(file, position + RECORD_OVERHEAD_BYTES, length);
        return reader.readInt() == computeChecksum(header, payload, length) ? payload : null;
    }

    private static int encodeVersion(byte[] magic, int version) {
        CRC32C checksum = new CRC32C();
        checksum.update(magic);
        checksum.update(version);
        return version | (int) checksum.getValue() << Byte.SIZE;
    }

    private static byte[] readRange(Storage.File file, long position, int length) {
        byte[] bytes = new byte[length];
        file.read(position, bytes, 0, length);
        return bytes;
    }

    private static int computeChecksum(byte[] header, byte[] payload, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(header, 0, Integer.BYTES);
        checksum.update(payload, 0, length);
        return (int) checksum.getValue();
    }
}

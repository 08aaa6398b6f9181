package org.australis.core.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.io.UnreadableDataException;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An append-only file of checksummed records, after a {@link FileHeader} and a {@link SyncMarker}. A record is an int32
 * length, the CRC32C of the length and payload, and the payload. See journal/sync-marker.md.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The marker never covers a byte that is not durable. It rises after an fsync, and falls an fsync before the file
 *       shrinks. So an invalid or missing record below it is damage.
 *   <li>{@link #sync} calls back only when a marker that covers the records is durable. So nothing above the marker has
 *       been confirmed, and an invalid record there is a torn tail.
 *   <li>Recovery writes the records above the marker again, because a failed fsync leaves their pages readable but clean.
 * </ul>
 */
public final class RecordFile {
    /** The size of a new file. */
    public static final int HEADER_BYTES = FileHeader.BYTES + SyncMarker.BYTES;

    public static final int RECORD_OVERHEAD_BYTES = 8;

    static final String DAMAGED_SUFFIX = ".damaged";

    private static final Logger LOG = LoggerFactory.getLogger(RecordFile.class);
    private static final long NO_TRUNCATION = Long.MAX_VALUE;

    /** Receives the records of a file. */
    public interface Visitor {
        void visit(long position, byte[] payload);
    }

    private final String path;
    private final Storage.File file;
    private final FileHeader header;
    /** The size that the next sync cuts the file to. */
    private long truncatedSize = NO_TRUNCATION;
    /** A marker that was only read may be in a clean page that a failed fsync has not written. */
    private @Nullable SyncMarker storedMarker;

    private int pendingSyncCount;
    private boolean closed;

    private RecordFile(String path, Storage.File file, FileHeader header) {
        this.path = path;
        this.file = file;
        this.header = header;
    }

    /**
     * Opens or creates a file. Call {@link #recover} before appending to an existing one, or syncing it.
     *
     * @throws AustralisException CORRUPT if the magic differs or the header is torn or damaged, or INVALID if the
     *     version cannot be read
     */
    public static RecordFile open(Storage storage, String path, FileFormat format) {
        Storage.File file = storage.open(path);
        boolean isNew = file.size() == 0;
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
        if (file.size() == 0) {
            FileHeader header = new FileHeader(format.magic(), format.version(), true);
            WireWriter writer = new WireWriter(HEADER_BYTES);
            header.write(writer);
            writer.writeRaw(SyncMarker.INITIAL.encode(), 0, SyncMarker.BYTES);
            file.append(writer.array(), 0, writer.size());
            return new RecordFile(path, file, header);
        }
        try {
            FileHeader header = FileHeader.tryRead(file);
            if (header == null || !header.magic().equals(format.magic())) {
                throw AustralisException.corrupt(path + " does not begin with an intact " + format.magic() + " header");
            }
            header.requireReadable(path, format);
            RecordFile recordFile = new RecordFile(path, file, header);
            recordFile.readMarker();
            return recordFile;
        } catch (AustralisException exception) {
            file.close();
            throw exception;
        }
    }

    /** Opens an existing file to read its intact records, also if its header is damaged. Do not append to it or sync it. */
    public static RecordFile openForSalvage(Storage storage, String path, FileFormat format) {
        return openForSalvage(storage.open(path), path, format);
    }

    /** Like {@link #openForSalvage(Storage, String, FileFormat)}, on an open {@code file}. */
    public static RecordFile openForSalvage(Storage.File file, String path, FileFormat format) {
        try {
            FileHeader header = FileHeader.tryRead(file);
            if (header == null) {
                return new RecordFile(path, file, new FileHeader(format.magic(), format.version(), false));
            }
            header.requireReadable(path, format);
            return new RecordFile(path, file, header);
        } catch (AustralisException | UncheckedIOException exception) {
            file.close();
            throw exception;
        }
    }

    /** Returns whether no sync of an existing file has completed, so that a power loss may have torn its header. */
    public static boolean isNeverSynced(Storage storage, String path) {
        Storage.File file = storage.open(path);
        try {
            return FileHeader.isUnwritten(file);
        } finally {
            file.close();
        }
    }

    /** Returns whether every checksum of {@code file} is valid. It may be empty, and may end with a part of a record that was never synced. */
    public static boolean isIntact(Storage.File file) {
        FileHeader header = FileHeader.tryRead(file);
        SyncMarker marker = header != null && header.hasSyncMarker() ? SyncMarker.tryRead(file) : SyncMarker.INITIAL;
        if (header == null || marker == null) {
            return file.size() == 0;
        }
        RecordFile records = new RecordFile("", file, header);
        long position = records.getFirstPosition();
        for (int size = records.readRecordSize(position); size > 0; size = records.readRecordSize(position)) {
            if (records.tryReadChunks(position) == null) {
                return false;
            }
            position += size;
        }
        return position >= marker.syncedSize() && records.tryReadWithCorrectedLength(position) == null;
    }

    /** Keeps a damaged file as {@code PATH.damaged}, for an operator to inspect, and returns that path. */
    public static String quarantineFile(Storage storage, String path, AustralisException cause) {
        return quarantineFile(storage, path, cause, () -> {});
    }

    /** Like the other overload, and calls back when the new name is durable. */
    public static String quarantineFile(Storage storage, String path, AustralisException cause, Runnable callback) {
        LOG.error("Renaming {} to {}{}: {}", path, path, DAMAGED_SUFFIX, cause.getMessage());
        storage.rename(path, path + DAMAGED_SUFFIX, callback);
        return path + DAMAGED_SUFFIX;
    }

    /** Returns the version of the format that the file was written in. */
    public int getVersion() {
        return header.version();
    }

    /** Returns false for a file of the first release. Its owner should continue in a new file. */
    public boolean hasSyncMarker() {
        return header.hasSyncMarker();
    }

    public long getFirstPosition() {
        return hasSyncMarker() ? HEADER_BYTES : FileHeader.BYTES;
    }

    /** Returns the position below which the records are known to have been synced, or 0. */
    public long getSyncedSize() {
        return readMarker().syncedSize();
    }

    public long size() {
        return Math.min(file.size(), truncatedSize);
    }

    /**
     * Visits the records in order, and removes a torn tail. Returns the number of bytes removed.
     * In a file without a marker, every byte counts as synced.
     *
     * @throws AustralisException CORRUPT, after the earlier records, if a synced one is damaged or missing. The content
     *     of the file is then unchanged.
     */
    public long recover(Visitor visitor) {
        long syncedSize = getSyncedSize();
        long position = getFirstPosition();
        for (byte[] payload = tryRead(position); payload != null; payload = tryRead(position)) {
            if (position >= syncedSize) {
                rewrite(position, payload);
            }
            visitor.visit(position, payload);
            position += RECORD_OVERHEAD_BYTES + payload.length;
        }
        if (position < (hasSyncMarker() ? syncedSize : size())) {
            throw AustralisException.corrupt(path + " has a truncated or corrupt record at byte " + position
                    + ", in data that " + (hasSyncMarker() ? "had been" : "may have been") + " synced");
        }
        if (position == getFirstPosition()) {
            rewriteHeader();
        }
        long removedBytes = file.size() - position;
        if (removedBytes > 0) {
            file.truncate(position);
        }
        return removedBytes;
    }

    /** Writes a record that has been read at {@code position} again, so that the next fsync stores it. */
    public void rewrite(long position, byte[] payload) {
        rewrite(position, ChunkedBytes.wrapArray(payload));
    }

    public void rewrite(long position, ChunkedBytes payload) {
        if (position == getFirstPosition()) {
            rewriteHeader();
        }
        encodeRecord(payload, (part, offset) -> file.overwrite(position + offset, part));
    }

    /**
     * Returns the position of the first valid record after {@code position}, or the size of the file. {@code filter}
     * selects the payloads whose checksum is worth computing.
     */
    public long findNextRecord(long position, Predicate<WireReader> filter) {
        byte[] bytes = new byte[Math.toIntExact(size() - position)];
        IntactSectors.readRange(file::read, position, bytes, 0, bytes.length);
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = 1; offset < bytes.length - RECORD_OVERHEAD_BYTES; offset++) {
            int length = buffer.getInt(offset);
            int payloadOffset = offset + RECORD_OVERHEAD_BYTES;
            if (length > 0
                    && length <= bytes.length - payloadOffset
                    && filter.test(new WireReader(bytes, payloadOffset, length))
                    && tryRead(position + offset) != null) {
                return position + offset;
            }
        }
        return size();
    }

    /** Appends a record and returns its position. */
    public long append(byte[] payload) {
        return append(payload, payload.length);
    }

    /** Appends the first {@code length} bytes of {@code payload} as a record and returns its position. */
    public long append(byte[] payload, int length) {
        return append(new byte[0], payload, length);
    }

    /** Like {@link #append(byte[], int)}, for a payload that begins with {@code prefix}. */
    public long append(byte[] prefix, byte[] payload, int length) {
        long position = getAppendPosition();
        int payloadLength = prefix.length + length;
        WireWriter record = new WireWriter(RECORD_OVERHEAD_BYTES + payloadLength);
        record.writeInt(payloadLength);
        ByteBuffer checksum = record.reserve(Integer.BYTES);
        record.writeRaw(prefix, 0, prefix.length);
        record.writeRaw(payload, 0, length);
        checksum.putInt(computeChecksum(record.array(), 0, payloadLength));
        file.append(record.array(), 0, record.size());
        return position;
    }

    /** Appends a record and returns its position. A large one takes several writes, so a failure may leave a part of it. */
    public long append(ChunkedBytes payload) {
        long position = getAppendPosition();
        encodeRecord(payload, (part, _) -> file.append(part, 0, part.length));
        return position;
    }

    /** Appends a whole record that has passed {@link #verifyRecord}, and returns its position. */
    public long appendVerifiedRecord(byte[] bytes, int offset, int length) {
        long position = getAppendPosition();
        file.append(bytes, offset, length);
        return position;
    }

    private long getAppendPosition() {
        if (truncatedSize != NO_TRUNCATION) {
            throw new IllegalStateException("cannot append to " + path + " before its truncation is synced");
        }
        return file.size();
    }

    /** Returns the payload of the record at {@code position}, or throws CORRUPT. */
    public byte[] read(long position) {
        return requireRecord(tryRead(position), position);
    }

    /** Like {@link #read}, for a payload that may be large. */
    public ChunkedBytes readChunks(long position) {
        return requireRecord(tryReadChunks(position), position);
    }

    public @Nullable ChunkedBytes tryReadChunks(long position) {
        List<byte[]> parts = tryReadParts(file, position, size(), ChunkedBytes.CHUNK_BYTES, 0);
        return parts == null
                ? null
                : ChunkedBytes.concatenateParts(
                        parts.stream().map(ChunkedBytes::wrapArray).toList());
    }

    private <T> T requireRecord(@Nullable T payload, long position) {
        if (payload == null) {
            throw AustralisException.corrupt(path + " has a truncated or corrupt record at byte " + position);
        }
        return payload;
    }

    /** Returns the payload of the record at {@code position}, or null if there is no valid one. */
    public byte @Nullable [] tryRead(long position) {
        return tryRead(file, position, size());
    }

    /** Returns the length of the payload of the record at {@code offset} of {@code bytes}, or throws CORRUPT. */
    public static int verifyRecord(byte[] bytes, int offset) {
        WireReader reader = new WireReader(bytes, offset, bytes.length - offset);
        int length = reader.readInt();
        int checksum = reader.readInt();
        if (length < 0 || length > reader.remaining() || checksum != computeChecksum(bytes, offset, length)) {
            throw AustralisException.corrupt("the record at offset " + offset + " is truncated or corrupt");
        }
        return length;
    }

    /** Returns the unverified size of the record at {@code position}, with its overhead, or 0 if it cannot be one. */
    public int readRecordSize(long position) {
        long availableBytes = size() - position - RECORD_OVERHEAD_BYTES;
        byte[] prefix = availableBytes < 0 ? null : tryReadRange(file, position, Integer.BYTES);
        int length = prefix == null ? -1 : new WireReader(prefix).readInt();
        return length < 0 || length > availableBytes ? 0 : RECORD_OVERHEAD_BYTES + length;
    }

    /** Returns the payload of the record at {@code position} if its only damage is one flipped bit of its length. */
    public byte @Nullable [] tryReadWithCorrectedLength(long position) {
        for (int bit = 0; bit < Integer.SIZE; bit++) {
            List<byte[]> parts = tryReadParts(file, position, size(), Integer.MAX_VALUE, 1 << bit);
            if (parts != null) {
                return parts.getFirst();
            }
        }
        return null;
    }

    static byte @Nullable [] tryRead(Storage.File file, long position, long size) {
        List<byte[]> parts = tryReadParts(file, position, size, Integer.MAX_VALUE, 0);
        return parts == null ? null : parts.getFirst();
    }

    /** Returns the payload in at least one array, or null if there is no valid record. {@code lengthMask} inverts bits of its length. */
    private static @Nullable List<byte[]> tryReadParts(
            Storage.File file, long position, long size, int maxPartBytes, int lengthMask) {
        long availableBytes = size - position - RECORD_OVERHEAD_BYTES;
        byte[] prefix = availableBytes < 0 ? null : tryReadRange(file, position, RECORD_OVERHEAD_BYTES);
        if (prefix == null) {
            return null;
        }
        ByteBuffer fields = ByteBuffer.wrap(prefix).order(ByteOrder.LITTLE_ENDIAN);
        int length = fields.getInt(0) ^ lengthMask;
        if (length < 0 || length > availableBytes) {
            return null;
        }
        fields.putInt(0, length);
        CRC32C checksum = startChecksum(prefix);
        List<byte[]> parts = new ArrayList<>(1);
        int offset = 0;
        do {
            byte[] part = tryReadRange(
                    file, position + RECORD_OVERHEAD_BYTES + offset, Math.min(maxPartBytes, length - offset));
            if (part == null) {
                return null;
            }
            checksum.update(part);
            parts.add(part);
            offset += part.length;
        } while (offset < length);
        return fields.getInt(Integer.BYTES) == (int) checksum.getValue() ? parts : null;
    }

    /** Removes the record at {@code position} and all later ones. Call {@link #sync} and wait for it before appending. */
    public void truncate(long position) {
        if (hasSyncMarker()) {
            SyncMarker marker = readMarker();
            storeMarker(new SyncMarker(Math.min(marker.syncedSize(), position), marker.truncationCount() + 1));
            truncatedSize = position;
        } else {
            file.truncate(position);
        }
    }

    /** Removes the records from {@code position} on at once. No sync may have been requested for them. */
    public void discardUnsynced(long position) {
        file.truncate(position);
    }

    /** Calls back when the records and their marker are durable, which takes two fsyncs. Callbacks run in request order. */
    public void sync(Runnable callback) {
        if (!hasSyncMarker()) {
            file.sync(callback);
            return;
        }
        long requestedSize = size();
        SyncMarker requestMarker = SyncMarker.tryRead(file);
        pendingSyncCount++;
        file.sync(() -> {
            SyncMarker marker = SyncMarker.tryRead(file);
            // After a later truncation, the sync that follows that one writes the marker.
            if (marker != null
                    && requestMarker != null
                    && marker.truncationCount() == requestMarker.truncationCount()) {
                if (truncatedSize != NO_TRUNCATION) {
                    file.truncate(truncatedSize);
                    truncatedSize = NO_TRUNCATION;
                }
                storeMarker(new SyncMarker(Math.max(marker.syncedSize(), requestedSize), marker.truncationCount()));
            }
            pendingSyncCount--;
            file.sync(callback);
            closeIfIdle();
        });
    }

    /** Syncs with one fsync, and leaves the marker. It suits a file whose completeness is recorded elsewhere. */
    public void syncWithoutMarker(Runnable callback) {
        file.sync(callback);
    }

    /** The syncs in progress still complete. */
    public void close() {
        closed = true;
        closeIfIdle();
    }

    /** Returns null if the disk cannot read the range. */
    static byte @Nullable [] tryReadRange(Storage.File file, long position, int length) {
        try {
            return readRange(file, position, length);
        } catch (UnreadableDataException exception) {
            LOG.error(
                    "Treating unreadable data as damaged: {}: {}",
                    exception.getMessage(),
                    String.valueOf(exception.getCause()));
            return null;
        }
    }

    private static byte[] readRange(Storage.File file, long position, int length) {
        byte[] bytes = new byte[length];
        file.read(position, bytes, 0, length);
        return bytes;
    }

    private void rewriteHeader() {
        file.overwrite(0, readRange(file, 0, (int) getFirstPosition()));
    }

    private void closeIfIdle() {
        if (closed && pendingSyncCount == 0) {
            file.close();
        }
    }

    private SyncMarker readMarker() {
        SyncMarker marker = hasSyncMarker() ? SyncMarker.tryRead(file) : SyncMarker.INITIAL;
        if (marker == null) {
            throw AustralisException.corrupt(path + " has a truncated or corrupt record of its synced size");
        }
        return marker;
    }

    private void storeMarker(SyncMarker marker) {
        if (!marker.equals(storedMarker)) {
            marker.store(file);
            storedMarker = marker;
        }
    }

    /** Passes each part of the record to {@code partWriter}, with its offset. */
    private static void encodeRecord(ChunkedBytes payload, ObjIntConsumer<byte[]> partWriter) {
        WireWriter prefix = new WireWriter(RECORD_OVERHEAD_BYTES);
        prefix.writeInt(payload.getSize());
        CRC32C checksum = startChecksum(prefix.array());
        payload.forEachChunk(checksum::update);
        prefix.writeInt((int) checksum.getValue());
        WireReader record = new WireReader(ChunkedBytes.concatenateParts(List.of(prefix.toChunks(), payload)));
        while (record.remaining() > 0) {
            int offset = record.position();
            partWriter.accept(record.readRaw(Math.min(ChunkedBytes.CHUNK_BYTES, record.remaining())), offset);
        }
    }

    private static int computeChecksum(byte[] bytes, int recordOffset, int payloadLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, recordOffset, Integer.BYTES);
        checksum.update(bytes, recordOffset + RECORD_OVERHEAD_BYTES, payloadLength);
        return (int) checksum.getValue();
    }

    private static CRC32C startChecksum(byte[] prefix) {
        CRC32C checksum = new CRC32C();
        checksum.update(prefix, 0, Integer.BYTES);
        return checksum;
    }
}

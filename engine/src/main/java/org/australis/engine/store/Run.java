package org.australis.engine.store;

import java.util.Objects;
import org.australis.core.storage.FileId;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, non-empty sequence of entries, by ascending hash of the key and then from the last appended to the first. It is an
 * array or a file. A file has blocks of whole pages, and then its {@link RunIndex}. Such a block begins with a directory, and is padded with zeros.
 */
final class Run {
    /** The directory has the offset of the first entry that starts in each further range of this length, in 2 bytes, or 0 for none. */
    static final int DIRECTORY_RANGE_BYTES = 256;

    static final int DIRECTORY_LENGTH = ImmutableFile.PAGE_BYTES / DIRECTORY_RANGE_BYTES - 1;

    private static final int OBJECT_BYTES = 256;

    /** @param dataBytes the length of all blocks */
    record Summary(long minTime, long maxTime, long hashCount, int blockCount, long dataBytes) {
        void write(WireWriter writer) {
            writer.writeLong(minTime);
            writer.writeLong(maxTime);
            writer.writeVarLong(hashCount);
            writer.writeVarLong(blockCount);
            writer.writeVarLong(dataBytes);
        }

        static Summary read(WireReader reader) {
            return new Summary(
                    reader.readLong(),
                    reader.readLong(),
                    reader.readVarLong(),
                    reader.readVarInt(),
                    reader.readVarLong());
        }
    }

    final Summary summary;

    /** Empty for a file. */
    final byte[] bytes;

    final @Nullable ImmutableFile file;

    /** That of a restored file is read by its first reader, so a restore does not block the event loop. */
    private volatile @Nullable RunIndex index;

    Run(Summary summary, byte[] bytes, @Nullable ImmutableFile file, @Nullable RunIndex index) {
        this.summary = summary;
        this.bytes = bytes;
        this.file = file;
        this.index = index;
    }

    RunIndex loadIndex() {
        RunIndex loaded = index;
        return loaded != null ? loaded : readIndex();
    }

    private synchronized RunIndex readIndex() {
        RunIndex loaded = index;
        if (loaded == null) {
            loaded = RunIndex.read(Objects.requireNonNull(file), summary.dataBytes(), summary.blockCount());
            index = loaded;
        }
        return loaded;
    }

    long estimateHeapBytes() {
        return OBJECT_BYTES + (file == null ? bytes.length + loadIndex().getByteCount() : 0);
    }

    void write(WireWriter writer) {
        summary.write(writer);
        writer.writeBoolean(file != null);
        if (file != null) {
            file.getId().write(writer);
        } else {
            writer.writeChunks(ChunkedBytes.wrapArray(bytes));
        }
    }

    static Run read(WireReader reader, @Nullable StoreFiles files) {
        Summary summary = Summary.read(reader);
        if (!reader.readBoolean()) {
            byte[] bytes = reader.readBytes();
            RunWriter writer = RunWriter.createOnHeap(summary.hashCount(), bytes.length);
            for (int offset = 0; offset < bytes.length; offset = EntryCodec.findEnd(bytes, offset)) {
                writer.appendEntry(EntryCodec.hashEntry(bytes, offset), bytes, offset);
            }
            return writer.finishRun();
        }
        if (files == null) {
            throw reader.createError("the state has files, but the pipeline has no storage");
        }
        return new Run(summary, new byte[0], files.getRestoredFile(FileId.read(reader)), null);
    }
}

package org.australis.engine.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.storage.ImmutableFileWriter;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Builds a {@link Run} from entries in its order. */
final class RunWriter {
    /** A lookup scans half a block. */
    private static final int HEAP_BLOCK_BYTES = 512;

    private final @Nullable ImmutableFileWriter file;
    private final RunIndex index;
    private final LongArrayList blockWords = new LongArrayList();
    private final int maxBlockBytes;

    /** All entries of a run on the heap, or the last block of a file. */
    private final WireWriter buffer;

    private int blockBytes;
    private int directoryLength;
    private long lastHash;
    private long hashCount;
    private long minTime = Timestamps.END;
    private long maxTime = Timestamps.BEGINNING;

    private RunWriter(@Nullable ImmutableFileWriter file, long maxHashCount, int bufferBytes) {
        this.file = file;
        index = new RunIndex(RunIndex.countFilterWords(maxHashCount), file != null);
        maxBlockBytes = file == null ? HEAP_BLOCK_BYTES : ImmutableFile.PAGE_CONTENT_BYTES;
        buffer = new WireWriter(bufferBytes);
    }

    static RunWriter createOnHeap(long maxHashCount, int expectedBytes) {
        return new RunWriter(null, maxHashCount, expectedBytes);
    }

    static RunWriter createInFile(long maxHashCount, ImmutableFileWriter file) {
        return new RunWriter(file, maxHashCount, ImmutableFile.PAGE_CONTENT_BYTES);
    }

    /** Appends the entry that starts at {@code bytes[offset]}. */
    void appendEntry(long hash, byte[] bytes, int offset) {
        int length = EntryCodec.findEnd(bytes, offset) - offset;
        long time = EntryCodec.getLong(bytes, EntryCodec.findEnd(bytes, EntryCodec.skipLength(bytes, offset)));
        if (hashCount == 0 || blockBytes + length > maxBlockBytes) {
            flushBlock();
            blockWords.add(hash);
            blockWords.add(time);
            blockWords.add(getSize());
            if (file != null) {
                blockBytes = Short.BYTES * Run.DIRECTORY_LENGTH;
                buffer.writeRaw(new byte[blockBytes], 0, blockBytes);
                directoryLength = 0;
            }
        }
        for (; file != null && directoryLength < blockBytes / Run.DIRECTORY_RANGE_BYTES; directoryLength++) {
            buffer.array()[Short.BYTES * directoryLength] = (byte) blockBytes;
            buffer.array()[Short.BYTES * directoryLength + 1] = (byte) (blockBytes >>> Byte.SIZE);
        }
        if (hashCount == 0 || hash > lastHash) {
            index.addHash(hash);
            hashCount++;
            lastHash = hash;
        } else if (hash < lastHash) {
            throw new IllegalStateException("an entry with hash " + hash + " follows one with hash " + lastHash);
        }
        buffer.writeRaw(bytes, offset, length);
        blockBytes += length;
        minTime = Math.min(minTime, time);
        maxTime = Math.max(maxTime, time);
    }

    Run finishRun() {
        flushBlock();
        index.setBlocks(blockWords);
        Run.Summary summary =
                new Run.Summary(minTime, maxTime, hashCount, blockWords.size() / RunIndex.WORDS_PER_BLOCK, getSize());
        if (file == null) {
            return new Run(
                    summary,
                    buffer.size() == buffer.array().length ? buffer.array() : buffer.toByteArray(),
                    null,
                    index);
        }
        index.writeTo(file);
        return new Run(summary, new byte[0], file.finishFile(), index);
    }

    private long getSize() {
        return file == null ? buffer.size() : file.getSize();
    }

    private void flushBlock() {
        blockBytes = 0;
        if (file != null) {
            file.appendBytes(buffer.array(), 0, buffer.size());
            file.padPage();
            buffer.clear();
        }
    }
}

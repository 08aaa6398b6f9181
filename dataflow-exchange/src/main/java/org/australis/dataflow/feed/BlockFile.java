package org.australis.dataflow.feed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.io.UnreadableDataException;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of {@link BlockFiles}: blocks of consecutive segments, and an index of the intact ones. A block that fails
 * its checksum or cannot be read leaves the index, and the others stay readable.
 *
 * <p>A file is appended to by one process, and is <em>sealed</em> once it is complete and synced: it is renamed from
 * {@code NUMBER.log} or {@code NUMBER.repair} to {@code NUMBER_FROM_TO.log}. Recovery takes the span of a sealed file from
 * its name, and the index is built as far as reads need it.
 */
final class BlockFile {
    static final String LOG_SUFFIX = ".log";
    static final String REPAIR_SUFFIX = ".repair";

    private static final Logger LOG = LoggerFactory.getLogger(BlockFile.class);
    private static final Pattern NAME = Pattern.compile("([0-9]{12})(?:_(-?[0-9]+)_(-?[0-9]+))?\\.(?:log|repair)");
    private static final long MAX_BYTES = 8 << 20;
    /** Bounds the reads that build the index of one file. */
    private static final int MAX_BLOCK_COUNT = 1024;

    /** What is prefetched of a block whose size is unknown. */
    private static final int MAX_PREFETCH_BYTES = 1 << 20;

    private static final long FULLY_INDEXED = Long.MAX_VALUE;

    private final Storage storage;
    private final String directory;
    private final long number;
    private final LongArrayList positions = new LongArrayList();
    private final LongArrayList blockStarts = new LongArrayList();
    private final LongArrayList blockEnds = new LongArrayList();
    private String path;
    private long from = Timestamps.END;
    private long to = Timestamps.BEGINNING;
    private boolean sealed;
    /** The position of the first record that has not been indexed, or 0 for the first of the file. */
    private long scanPosition;

    private @Nullable RecordFile writer;

    private BlockFile(Storage storage, String directory, long number, String name) {
        this.storage = storage;
        this.directory = directory;
        this.number = number;
        path = directory + "/" + name;
    }

    static BlockFile create(Storage storage, String directory, long number, String suffix) {
        BlockFile file =
                new BlockFile(storage, directory, number, String.format(Locale.ROOT, "%012d", number) + suffix);
        file.scanPosition = FULLY_INDEXED;
        file.writer = RecordFile.open(storage, file.path, FileFormats.OUTPUT_LOG);
        return file;
    }

    /**
     * Opens a file, or returns null if {@code name} is not that of a block file. An unsealed one is indexed, and the
     * blocks that may not have been synced are written again: repairs, and those that end after {@code syncedEnd}.
     */
    static @Nullable BlockFile recover(Storage storage, String directory, String name, long syncedEnd) {
        Matcher matcher = NAME.matcher(name);
        if (!matcher.matches()) {
            return null;
        }
        BlockFile file = new BlockFile(storage, directory, Long.parseLong(matcher.group(1)), name);
        Span sealedSpan = findSealedSpan(name);
        if (sealedSpan != null) {
            file.from = sealedSpan.from();
            file.to = sealedSpan.to();
            file.sealed = true;
        } else {
            file.extendIndex(Timestamps.END);
            file.rewriteBlocksAfter(name.endsWith(REPAIR_SUFFIX) ? Timestamps.BEGINNING : syncedEnd);
        }
        return file;
    }

    /** Returns the span in {@code name}, or null unless that is the name of a sealed file. */
    static @Nullable Span findSealedSpan(String name) {
        Matcher matcher = NAME.matcher(name);
        return matcher.matches() && matcher.group(2) != null
                ? new Span(Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)))
                : null;
    }

    long getNumber() {
        return number;
    }

    long getFrom() {
        return from;
    }

    long getTo() {
        return to;
    }

    boolean isSealed() {
        return sealed;
    }

    /** Returns whether the file takes another block. */
    boolean isAppendable() {
        return writer != null && writer.size() < MAX_BYTES && positions.size() < MAX_BLOCK_COUNT;
    }

    /** Adds the spans that the file holds, as far as is known without reading it. */
    void collectCoverage(SpanSet coverage) {
        if (scanPosition != FULLY_INDEXED) {
            coverage.add(from, to);
            return;
        }
        for (int index = 0; index < positions.size(); index++) {
            coverage.add(blockStarts.getLong(index), blockEnds.getLong(index));
        }
    }

    /** Appends a block and returns the new size of the file. After a failure, the file takes no other block. */
    long append(List<Segment> block) {
        WireWriter payload = WireWriter.createChunked(
                block.stream().mapToInt(Segment::estimateBytes).sum());
        payload.writeList(block, (target, segment) -> segment.write(target));
        if (writer == null) {
            throw new IllegalStateException(path + " is closed");
        }
        try {
            addToIndex(writer.append(payload.toChunks()), block);
            return writer.size();
        } catch (UncheckedIOException exception) {
            close();
            throw exception;
        }
    }

    /** Returns the end of the indexed block that contains {@code time}, or {@code time} if there is none. */
    long findBlockEnd(long time) {
        extendIndex(time);
        int index = findIndex(time);
        return index < positions.size() && blockStarts.getLong(index) <= time ? blockEnds.getLong(index) : time;
    }

    /** Returns the start of the first block after {@code time}, which no block contains, or END. */
    long findNextBlockStart(long time) {
        if (from > time) {
            return from;
        }
        extendIndex(time);
        int index = findIndex(time);
        return index < positions.size() ? blockStarts.getLong(index) : Timestamps.END;
    }

    /** Returns the position of the first indexed block that ends after {@code time}, or 0. */
    long findPosition(long time) {
        int index = findIndex(time);
        return index < positions.size() ? positions.getLong(index) : 0;
    }

    /** Returns the block that contains {@code time}, or null if the file has no intact one. */
    @Nullable
    List<Segment> tryReadBlock(long time) {
        if (findBlockEnd(time) == time) {
            return null;
        }
        int index = findIndex(time);
        RecordFile file = RecordFile.openForSalvage(storage, path, FileFormats.OUTPUT_LOG);
        try {
            return decodeBlock(file.readChunks(positions.getLong(index)));
        } catch (AustralisException | UnreadableDataException exception) {
            LOG.error("Quarantining a block: {}", exception.getMessage());
            positions.removeLong(index);
            blockStarts.removeLong(index);
            blockEnds.removeLong(index);
            return null;
        } finally {
            file.close();
        }
    }

    /**
     * Calls back when the block that contains {@code time} is in memory, with those that begin within {@code extraBytes} of
     * it. The callback gets their end, or {@code time} if the block is not indexed; it may then exceed what is fetched.
     * With {@code isUncached}, an indexed block is read from the device.
     */
    void prefetchBlocks(long time, int extraBytes, boolean isUncached, LongConsumer callback) {
        int index = findIndex(time);
        if (index == positions.size()) {
            storage.prefetch(path, scanPosition, MAX_PREFETCH_BYTES, () -> callback.accept(time));
            return;
        }
        long position = positions.getLong(index);
        int endIndex = index + 1;
        while (endIndex < positions.size() && positions.getLong(endIndex) - position < extraBytes) {
            endIndex++;
        }
        long length =
                endIndex < positions.size() ? positions.getLong(endIndex) - position : extraBytes + MAX_PREFETCH_BYTES;
        long end = blockEnds.getLong(endIndex - 1);
        int byteCount = (int) Math.min(length, MAX_BYTES);
        if (isUncached) {
            storage.prefetchUncached(path, position, byteCount, () -> callback.accept(end));
        } else {
            storage.prefetch(path, position, byteCount, () -> callback.accept(end));
        }
    }

    /** Calls back when the blocks are durable, with whether the file was already closed and so can be sealed. */
    void sync(SyncListener listener) {
        boolean isComplete = writer == null;
        Storage.File file = storage.open(path);
        file.sync(() -> listener.onSynced(isComplete));
        file.close();
    }

    /** Receives the completion of {@link #sync}. */
    interface SyncListener {
        void onSynced(boolean isComplete);
    }

    /** A power loss may undo the rename, which costs only a scan of the file. */
    void seal() {
        String sealedPath = String.format(Locale.ROOT, "%s/%012d_%d_%d%s", directory, number, from, to, LOG_SUFFIX);
        try {
            storage.rename(path, sealedPath, () -> {});
            path = sealedPath;
            sealed = true;
        } catch (UncheckedIOException exception) {
            LOG.warn("Cannot seal {}: {}", path, exception.getMessage());
        }
    }

    void close() {
        if (writer != null) {
            writer.close();
            writer = null;
        }
    }

    void delete() {
        close();
        storage.delete(path);
    }

    /** Returns the index of the first block that ends after {@code time}. */
    private int findIndex(long time) {
        int index = Arrays.binarySearch(blockEnds.elements(), 0, blockEnds.size(), time);
        return index >= 0 ? index + 1 : -index - 1;
    }

    private long getIndexedEnd() {
        return blockEnds.isEmpty() ? Timestamps.BEGINNING : blockEnds.getLong(blockEnds.size() - 1);
    }

    private void addToIndex(long position, List<Segment> block) {
        positions.add(position);
        blockStarts.add(block.getFirst().from());
        blockEnds.add(block.getLast().to());
        if (!sealed) {
            from = blockStarts.getLong(0);
            to = getIndexedEnd();
        }
    }

    /** Indexes the intact blocks up to the first that ends after {@code time}. */
    private void extendIndex(long time) {
        if (scanPosition == FULLY_INDEXED || getIndexedEnd() > time) {
            return;
        }
        RecordFile file = RecordFile.openForSalvage(storage, path, FileFormats.OUTPUT_LOG);
        try {
            scanPosition = scanBlocks(
                    file,
                    Math.max(scanPosition, file.getFirstPosition()),
                    getIndexedEnd(),
                    time,
                    (block, position) -> addToIndex(position, block));
            scanPosition = scanPosition < file.size() ? scanPosition : FULLY_INDEXED;
        } catch (AustralisException | UnreadableDataException exception) {
            LOG.error("Quarantining {} from byte {}: {}", path, scanPosition, exception.getMessage());
            scanPosition = FULLY_INDEXED;
        } finally {
            file.close();
        }
    }

    /**
     * Passes the intact blocks from {@code startPosition} on to {@code visitor}, with their positions, up to the first that ends after
     * {@code time}. Returns the position after them. {@code previousEnd} is the end of the block before them.
     */
    static long scanBlocks(
            RecordFile file, long startPosition, long previousEnd, long time, ObjLongConsumer<List<Segment>> visitor) {
        long position = startPosition;
        for (long end = previousEnd; position < file.size() && end <= time; ) {
            long minStart = end;
            ChunkedBytes payload = file.tryReadChunks(position);
            if (payload != null && mayBeNextBlock(new WireReader(payload), minStart)) {
                List<Segment> block = decodeBlock(payload);
                visitor.accept(block, position);
                end = block.getLast().to();
                position += RecordFile.RECORD_OVERHEAD_BYTES + payload.getSize();
            } else {
                position = file.findNextRecord(position, candidate -> mayBeNextBlock(candidate, minStart));
            }
        }
        return position;
    }

    /** Tests the segment count, and the span and the empty list of missing input that begin the first segment. */
    private static boolean mayBeNextBlock(WireReader payload, long minStart) {
        try {
            int segmentCount = payload.readVarInt();
            long start = payload.readLong();
            return segmentCount > 0 && start >= minStart && payload.readLong() > start && payload.readByte() == 0;
        } catch (AustralisException _) {
            return false;
        }
    }

    private void rewriteBlocksAfter(long time) {
        RecordFile file = RecordFile.openForSalvage(storage, path, FileFormats.OUTPUT_LOG);
        try {
            for (int index = findIndex(time); index < positions.size(); index++) {
                file.rewrite(positions.getLong(index), file.readChunks(positions.getLong(index)));
            }
        } finally {
            file.close();
        }
    }

    private static List<Segment> decodeBlock(ChunkedBytes bytes) {
        return new WireReader(bytes).readList(Segment::read);
    }
}

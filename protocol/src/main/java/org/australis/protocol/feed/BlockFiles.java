package org.australis.protocol.feed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The on-disk part of a {@link SegmentLog}: blocks of consecutive segments in numbered files, indexed by time. */
final class BlockFiles {
    private static final FileFormat FORMAT = FileFormats.OUTPUT_LOG;
    private static final long MAX_FILE_BYTES = 8 << 20;

    /**
     * One file. Block i starts at byte {@code positions[i]} and ends at time {@code blockEnds[i]}.
     *
     * @param offset the bytes that this process had appended to earlier files
     */
    private record FileIndex(String path, long offset, LongArrayList positions, LongArrayList blockEnds) {
        FileIndex(String path, long offset) {
            this(path, offset, new LongArrayList(), new LongArrayList());
        }

        long getEnd() {
            return blockEnds.getLong(blockEnds.size() - 1);
        }

        /** Returns the index of the first block that ends after {@code time}. */
        int findBlock(long time) {
            int index = Arrays.binarySearch(blockEnds.elements(), 0, blockEnds.size(), time);
            return index >= 0 ? index + 1 : -index - 1;
        }
    }

    private final Storage storage;
    private final String directory;
    private final TreeMap<Long, FileIndex> filesByEnd = new TreeMap<>();
    private final Set<String> unsyncedPaths = new LinkedHashSet<>();
    private @Nullable RecordFile activeFile;
    private long nextFileNumber;
    private long appendedBytes;
    private List<Segment> cachedBlock = List.of();

    BlockFiles(Storage storage, String directory) {
        this.storage = storage;
        this.directory = directory;
    }

    /** Indexes the blocks that are contiguous from {@code start}, deletes all other files, and returns the end time. */
    long recover(long start) {
        long end = start;
        for (String name : storage.list(directory)) {
            nextFileNumber = Long.parseLong(name.substring(0, name.indexOf('.'))) + 1;
            FileIndex index = recoverFile(directory + "/" + name, end);
            if (index.positions().isEmpty()) {
                storage.delete(index.path());
            } else {
                end = index.getEnd();
                filesByEnd.put(end, index);
                unsyncedPaths.add(index.path());
            }
        }
        return end;
    }

    private FileIndex recoverFile(String path, long start) {
        FileIndex index = new FileIndex(path, 0);
        RecordFile file;
        try {
            file = RecordFile.open(storage, path, FORMAT);
        } catch (AustralisException exception) {
            if (exception.code() == AustralisException.Code.CORRUPT) {
                return index; // A torn header. The caller checks that the log still reaches its checkpoint.
            }
            throw exception;
        }
        try {
            indexBlocks(file, index, start);
        } catch (AustralisException exception) {
            // The blocks before the damage are indexed. The caller checks that the log still reaches its checkpoint.
            if (exception.code() != AustralisException.Code.CORRUPT) {
                throw exception;
            }
        } finally {
            file.close();
        }
        return index;
    }

    private static void indexBlocks(RecordFile file, FileIndex index, long start) {
        file.recover((position, bytes) -> {
            List<Segment> block = decodeBlock(bytes);
            long end = index.positions().isEmpty() ? start : index.getEnd();
            if (block.getFirst().from() <= end && block.getLast().to() > end) {
                index.positions().add(position);
                index.blockEnds().add(block.getLast().to());
            }
        });
    }

    void append(List<Segment> block) {
        WireWriter writer =
                new WireWriter(block.stream().mapToInt(Segment::estimateBytes).sum());
        writer.writeList(block, (target, segment) -> segment.write(target));
        boolean startsFile = activeFile == null || activeFile.size() >= MAX_FILE_BYTES;
        FileIndex index = startsFile
                ? new FileIndex(
                        directory + "/" + String.format(Locale.ROOT, "%012d.log", nextFileNumber++), appendedBytes)
                : filesByEnd.lastEntry().getValue();
        if (startsFile) {
            close();
        }
        RecordFile file = activeFile != null ? activeFile : RecordFile.open(storage, index.path(), FORMAT);
        try {
            index.positions().add(file.append(writer.array(), writer.size()));
        } catch (UncheckedIOException exception) {
            file.close();
            activeFile = null;
            throw exception;
        }
        activeFile = file;
        appendedBytes = index.offset() + file.size();
        if (!startsFile) {
            filesByEnd.pollLastEntry();
        }
        index.blockEnds().add(block.getLast().to());
        filesByEnd.put(index.getEnd(), index);
        unsyncedPaths.add(index.path());
    }

    /** Returns the size of the blocks from the one that contains {@code time} on, if this process has appended them. */
    long countBytesFrom(long time) {
        FileIndex index = filesByEnd.higherEntry(time).getValue();
        return appendedBytes - index.offset() - index.positions().getLong(index.findBlock(time));
    }

    /** Returns the end of the block that contains {@code time}. */
    long findBlockEnd(long time) {
        FileIndex index = filesByEnd.higherEntry(time).getValue();
        return index.blockEnds().getLong(index.findBlock(time));
    }

    /** Returns the block that contains {@code time}. */
    List<Segment> readBlock(long time) {
        if (cachedBlock.isEmpty()
                || time < cachedBlock.getFirst().from()
                || time >= cachedBlock.getLast().to()) {
            FileIndex index = filesByEnd.higherEntry(time).getValue();
            RecordFile file = RecordFile.open(storage, index.path(), FORMAT);
            try {
                cachedBlock = decodeBlock(file.read(index.positions().getLong(index.findBlock(time))));
            } finally {
                file.close();
            }
        }
        return cachedBlock;
    }

    /** Deletes the files that end at or before {@code time}. */
    void trim(long time) {
        if (!cachedBlock.isEmpty() && cachedBlock.getLast().to() <= time) {
            cachedBlock = List.of();
        }
        while (!filesByEnd.isEmpty() && filesByEnd.firstKey() <= time) {
            String path = filesByEnd.pollFirstEntry().getValue().path();
            if (filesByEnd.isEmpty()) {
                close();
            }
            unsyncedPaths.remove(path);
            storage.delete(path);
        }
    }

    /** Returns a future that completes when all blocks are durable. Calls must not overlap. */
    CompletableFuture<Void> sync() {
        List<CompletableFuture<Boolean>> syncs = new ArrayList<>();
        for (String path : unsyncedPaths) {
            CompletableFuture<Boolean> synced = new CompletableFuture<>();
            Storage.File file = storage.open(path);
            file.sync(() -> synced.complete(true));
            file.close();
            syncs.add(synced);
        }
        unsyncedPaths.clear();
        return CompletableFuture.allOf(syncs.toArray(CompletableFuture[]::new));
    }

    void close() {
        if (activeFile != null) {
            activeFile.close();
            activeFile = null;
        }
    }

    private static List<Segment> decodeBlock(byte[] bytes) {
        return new WireReader(bytes).readList(Segment::read);
    }
}

package org.australis.dataflow.feed;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The on-disk part of a {@link SegmentLog}: {@link BlockFile}s, indexed by time. See journal/damaged-blocks.md.
 *
 * <p>Stable output never changes, so files may overlap and any intact copy of a span serves. A span before the end that
 * no file can serve is <em>damaged</em> until {@link #repair} adds a file for it. Damage is not stored: it is found again
 * after a restart, by a gap between the files, a read or the scrub.
 */
final class BlockFiles {
    private static final Logger LOG = LoggerFactory.getLogger(BlockFiles.class);

    private record Key(long to, long number) {
        static final Comparator<Key> ORDER = Comparator.comparingLong(Key::to).thenComparingLong(Key::number);

        Key(BlockFile file) {
            this(file.getTo(), file.getNumber());
        }
    }

    private final Storage storage;
    private final String directory;
    private final TreeMap<Key, BlockFile> filesByEnd = new TreeMap<>(Key.ORDER);
    private final Set<BlockFile> unsealedFiles = new LinkedHashSet<>();
    /** For each file that this process has appended, the bytes that it had appended before. */
    private final Map<BlockFile, Long> offsetsByFile = new HashMap<>();

    private final SpanSet recoveredSpans = new SpanSet();
    private final SpanSet damagedSpans = new SpanSet();
    private @Nullable BlockFile activeFile;
    private long end = Timestamps.BEGINNING;
    private long nextFileNumber;
    private long appendedBytes;
    private boolean closed;

    /** No quota counts it, and every feed would otherwise keep one for as long as it is not read again. */
    private SoftReference<List<Segment>> cachedBlock = new SoftReference<>(List.of());

    BlockFiles(Storage storage, String directory) {
        this.storage = storage;
        this.directory = directory;
    }

    /**
     * Opens the files, and returns the end of what is stored from {@code start} on. It reads only the unsealed ones.
     *
     * @param syncedEnd a time up to which the log is known to have been synced; what is missing before it is damaged
     */
    long recover(long start, long syncedEnd) {
        for (String name : storage.list(directory)) {
            BlockFile file = BlockFile.recover(storage, directory, name, syncedEnd);
            if (file == null) {
                continue;
            }
            nextFileNumber = Math.max(nextFileNumber, file.getNumber() + 1);
            if (file.getFrom() >= file.getTo()) {
                file.delete();
            } else {
                addFile(file);
                file.collectCoverage(recoveredSpans);
            }
        }
        sync().isDone();
        skipTo(Math.max(start, syncedEnd));
        recoveredSpans.findGaps(start, end).forEach(gap -> damagedSpans.add(gap.from(), gap.to()));
        return end;
    }

    /** Continues at {@code time}, or after the recovered blocks that are contiguous from it. Returns that end. */
    long skipTo(long time) {
        closeActiveFile();
        end = Math.max(time, recoveredSpans.findContiguousEnd(time));
        return end;
    }

    /** Continues at {@code time}. What the recovered blocks lack of the span from the previous end is damaged. */
    void appendGap(long time) {
        closeActiveFile();
        recoveredSpans.findGaps(end, time).forEach(gap -> damagedSpans.add(gap.from(), gap.to()));
        end = time;
    }

    void append(List<Segment> block) {
        if (activeFile == null || !activeFile.isAppendable()) {
            closeActiveFile();
            activeFile = BlockFile.create(storage, directory, nextFileNumber++, BlockFile.LOG_SUFFIX);
        }
        BlockFile file = activeFile;
        Key previousKey = new Key(file);
        long fileBytes = file.append(block);
        appendedBytes = offsetsByFile.computeIfAbsent(file, _ -> appendedBytes) + fileBytes;
        filesByEnd.remove(previousKey);
        addFile(file);
        end = file.getTo();
        if (block.getLast().isLarge()) {
            cachedBlock = new SoftReference<>(block);
        }
    }

    /** Stores consecutive blocks in a new file, and starts its sync. Their spans are no longer damaged. */
    void repair(List<List<Segment>> blocks) {
        BlockFile file = BlockFile.create(storage, directory, nextFileNumber++, BlockFile.REPAIR_SUFFIX);
        boolean isWritten = false;
        try {
            blocks.forEach(file::append);
            isWritten = true;
        } finally {
            if (isWritten) {
                file.close();
            } else {
                file.delete();
            }
        }
        addFile(file);
        damagedSpans.remove(file.getFrom(), file.getTo());
        syncFile(file).isDone();
    }

    /** Returns the damaged spans that have been found in {@code [from, to)}. */
    List<Span> findDamagedSpans(long from, long to) {
        return damagedSpans.intersect(from, to);
    }

    /** Returns the size of the blocks from the one that contains {@code time} on, if this process has appended them. */
    long countBytesFrom(long time) {
        Map.Entry<Key, BlockFile> first = filesByEnd.higherEntry(new Key(time, Long.MAX_VALUE));
        Long offset = first == null ? null : offsetsByFile.get(first.getValue());
        return first == null || offset == null
                ? appendedBytes
                : appendedBytes - offset - first.getValue().findPosition(time);
    }

    /** Returns the end of the block or of the damaged span that contains {@code time}. */
    long findBlockEnd(long time) {
        for (BlockFile file : findFilesEndingAfter(time)) {
            long blockEnd = file.getFrom() <= time ? file.findBlockEnd(time) : time;
            if (blockEnd > time) {
                return Math.min(blockEnd, end);
            }
        }
        return recordDamage(time);
    }

    /** Returns the block that contains {@code time}. It may end after the log does. Throws CORRUPT if it is damaged. */
    List<Segment> readBlock(long time) {
        List<Segment> candidate = cachedBlock.get();
        if (candidate != null && containsTime(candidate, time)) {
            return candidate;
        }
        List<Segment> block = tryReadBlock(time);
        if (block == null) {
            throw AustralisException.corrupt(
                    directory + " has a missing or corrupt record for " + new Span(time, recordDamage(time)));
        }
        cachedBlock = new SoftReference<>(block);
        return block;
    }

    /** See {@link BlockFile#prefetchBlocks}. The files may be closed by the time of the callback. */
    void prefetchBlocks(long time, int extraBytes, boolean isUncached, LongConsumer callback) {
        findFilesEndingAfter(time).stream()
                .filter(file -> file.getFrom() <= time)
                .findFirst()
                .ifPresentOrElse(
                        file -> file.prefetchBlocks(time, extraBytes, isUncached, callback),
                        () -> callback.accept(time));
    }

    boolean isClosed() {
        return closed;
    }

    /** Reads the block that contains {@code time} past the cache, and returns its end or that of the damage. */
    long verifyBlock(long time) {
        List<Segment> block = tryReadBlock(time);
        return block == null ? recordDamage(time) : block.getLast().to();
    }

    /** Deletes the files that end at or before {@code time}. */
    void trim(long time) {
        List<Segment> block = cachedBlock.get();
        if (block != null && !block.isEmpty() && block.getLast().to() <= time) {
            cachedBlock.clear();
        }
        if (!damagedSpans.isEmpty()) {
            damagedSpans.remove(Timestamps.BEGINNING, time);
        }
        while (!filesByEnd.isEmpty() && filesByEnd.firstKey().to() <= time) {
            BlockFile file = filesByEnd.pollFirstEntry().getValue();
            unsealedFiles.remove(file);
            offsetsByFile.remove(file);
            file.delete();
        }
    }

    /** Returns a future that completes when all blocks are durable. */
    CompletableFuture<Void> sync() {
        List<CompletableFuture<Boolean>> syncs = new ArrayList<>();
        unsealedFiles.forEach(file -> syncs.add(syncFile(file)));
        return CompletableFuture.allOf(syncs.toArray(CompletableFuture[]::new));
    }

    /** The syncs in progress complete, but seal no file. */
    void close() {
        closed = true;
        closeActiveFile();
        unsealedFiles.clear();
    }

    private CompletableFuture<Boolean> syncFile(BlockFile file) {
        CompletableFuture<Boolean> synced = new CompletableFuture<>();
        file.sync(isComplete -> {
            if (isComplete && unsealedFiles.remove(file)) {
                file.seal();
            }
            synced.complete(true);
        });
        return synced;
    }

    private void addFile(BlockFile file) {
        filesByEnd.put(new Key(file), file);
        if (!file.isSealed()) {
            unsealedFiles.add(file);
        }
    }

    private static boolean containsTime(List<Segment> block, long time) {
        return !block.isEmpty()
                && time >= block.getFirst().from()
                && time < block.getLast().to();
    }

    private void closeActiveFile() {
        if (activeFile != null) {
            activeFile.close();
            activeFile = null;
        }
    }

    private Collection<BlockFile> findFilesEndingAfter(long time) {
        return filesByEnd.tailMap(new Key(time, Long.MAX_VALUE), false).values();
    }

    private @Nullable List<Segment> tryReadBlock(long time) {
        for (BlockFile file : findFilesEndingAfter(time)) {
            List<Segment> block = file.getFrom() <= time ? file.tryReadBlock(time) : null;
            if (block != null) {
                return block;
            }
        }
        return null;
    }

    /** Records the span from {@code time}, which no block contains, to the next block. Returns its end. */
    private long recordDamage(long time) {
        long damageEnd = end;
        for (BlockFile file : findFilesEndingAfter(time)) {
            damageEnd = Math.min(damageEnd, file.findNextBlockStart(time));
        }
        if (!damagedSpans.contains(time, damageEnd)) {
            LOG.error("{} has no intact block for {}", directory, new Span(time, damageEnd));
            damagedSpans.add(time, damageEnd);
        }
        return damageEnd;
    }
}

package org.australis.ingest.log;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.storage.SyncedRange;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.LogOutline;
import org.jspecify.annotations.Nullable;

/**
 * Entries by index, in chunk files. The entries from {@link #getContiguousStart} on have no gap. Older ones may be
 * missing, because they are trimmed or because the member joined later. Memory holds one summary per chunk and the
 * indexes of a few chunks.
 *
 * <p>A {@link SyncedRange} names the chunk of the last synced entry. Neither trimming nor truncation removes that chunk's
 * entries before the range has moved, so a recovered log that ends before it has lost a file.
 */
public final class EntryLog {

    private static final int MAX_CHUNK_ENTRY_COUNT = 4096;
    private static final int MIN_CHUNK_ENTRY_COUNT = 128;
    /** The summary of a sealed chunk, which stays in memory, takes about as much as this many entries of an index. */
    private static final int ENTRIES_PER_SUMMARY = 4;

    private static final int ACTIVE_INDEX_QUOTA_DIVISOR = 8;

    /** Reads the entries that a range had when the reader was created. */
    public interface RangeReader {
        /** The supplier reads and verifies the records, so call it on a worker. It throws if they are damaged or have left the log. */
        default CompletableFuture<Supplier<RecordBlock>> prepareRead() {
            return prepareRead(byte[]::new);
        }

        /** Like {@link #prepareRead()}. The block may use an array of {@code allocator}, which may be longer than requested. */
        CompletableFuture<Supplier<RecordBlock>> prepareRead(IntFunction<byte[]> allocator);
    }

    /** Receives segments. */
    public interface SegmentVisitor {
        /** Returns whether to continue. */
        boolean visit(long index, LogEntry.Segment segment);
    }

    private final Storage storage;
    private final Scheduler scheduler;
    private final ChunkDirectory directory;
    private final long maxChunkBytes;
    private final GroupSync groupSync;
    private final @Nullable SyncedRange syncedRange;
    private final NavigableMap<Long, Chunk> chunks = new TreeMap<>();
    private final LoadedChunks loadedChunks;

    /** The index of the active chunk, as of the last append. */
    private final HeapBudget.Account activeIndexAccount;

    private Chunk activeChunk;
    private Chunk contiguousChunk;
    private List<LogGap> gaps = List.of();
    /** {@link #evictOldEntries} skips the chunks before this index. */
    private long cachedStartIndex;

    /**
     * Opens or creates a log. Call {@link #sync} and wait for it before appending.
     *
     * @param checkpoint the committed log. This one continues after it if its files end earlier. Entries that differ from
     *     it, and later ones that do not continue it, are taken out of use.
     * @param checkpointRowsEnd a time after every row of {@code checkpoint}
     * @param isInCheckpoint whether a stored segment is part of {@code checkpoint}
     * @param rangeDirectory the directory of the synced range, or null if the log is deleted at each start
     */
    public EntryLog(
            Environment environment,
            String path,
            long maxChunkBytes,
            LogOutline checkpoint,
            long checkpointRowsEnd,
            Predicate<LogEntry.Segment> isInCheckpoint,
            @Nullable String rangeDirectory) {
        this.storage = environment.storage();

        this.maxChunkBytes = maxChunkBytes;
        loadedChunks = new LoadedChunks(environment);
        activeIndexAccount = environment.heap().openAccount(HeapBudget.Holder.INGEST_BUFFERS);
        scheduler = environment.scheduler();
        groupSync = new GroupSync(environment.scheduler(), this::syncActiveChunk, this::raiseSyncedRange);
        directory = new ChunkDirectory(storage, path, groupSync::trackSync);
        SyncedRange storedRange = rangeDirectory == null ? null : new SyncedRange(storage, rangeDirectory);
        long lastSyncedStart = storedRange == null ? 0 : storedRange.getLast();
        List<Chunk> storedChunks = directory.openChunks(checkpoint, checkpointRowsEnd, isInCheckpoint, lastSyncedStart);
        try {
            long nextIndex = checkpoint.lastIndex() + 1;
            long termId = ChunkTerms.computeId(checkpoint, checkpoint.lastIndex());
            for (Chunk chunk : storedChunks) {
                boolean isUnacknowledged = lastSyncedStart > 0 && chunk.getFirstIndex() > lastSyncedStart;
                long priorTermId = chunk.getFirstIndex() == nextIndex
                        ? termId
                        : ChunkTerms.computeId(checkpoint, chunk.getFirstIndex() - 1);
                boolean lacksPredecessor = chunk.getFirstIndex() > nextIndex
                        || ChunkTerms.areDifferent(chunk.getTerms().priorId(), priorTermId);
                if (chunk.getEndIndex() == chunk.getFirstIndex() || (lacksPredecessor && isUnacknowledged)) {
                    directory.eraseChunk(chunk, groupSync.trackSync());
                } else if (lacksPredecessor) {
                    directory.quarantineChunk(chunk);
                } else {
                    if (chunk.getEndIndex() >= nextIndex && chunk.isLoaded()) {
                        chunk.deriveTerms(priorTermId);
                        termId = chunk.getTerms().lastId();
                    }
                    addRecoveredChunk(chunk);
                    nextIndex = Math.max(nextIndex, chunk.getEndIndex());
                }
            }
            syncedRange = storedRange == null
                    ? null
                    : directory.verifySyncedRange(
                            storedRange,
                            Objects.requireNonNull(rangeDirectory),
                            chunks.isEmpty() ? 0 : chunks.lastKey());
            Chunk lastChunk = chunks.isEmpty() ? null : chunks.lastEntry().getValue();
            if (lastChunk != null
                    && lastChunk.getEndIndex() == nextIndex
                    && lastChunk.getTerms().lastId() == termId) {
                activeChunk = lastChunk;
            } else {
                if (lastChunk != null) {
                    sealChunk(lastChunk);
                }
                activeChunk = createChunk(nextIndex, checkpointRowsEnd, termId);
            }
        } catch (UncheckedIOException exception) {
            storedChunks.forEach(Chunk::unload);
            loadedChunks.clear();
            throw exception;
        }
        contiguousChunk = activeChunk;
        cachedStartIndex = activeChunk.getFirstIndex();
        updateBounds();
    }

    /** Returns the index after a stored log if its end is intact, and otherwise {@code Long.MAX_VALUE}. */
    public static long findIntactEnd(Storage storage, String path, String rangeDirectory) {
        return SyncedRange.exists(storage, rangeDirectory)
                ? new ChunkDirectory(storage, path, () -> () -> {})
                        .findIntactEnd(new SyncedRange(storage, rangeDirectory).getLast())
                : Long.MAX_VALUE;
    }

    public long getLastIndex() {
        return activeChunk.getEndIndex() - 1;
    }

    /** Returns the size of the chunks if all but the last are full. */
    public long estimateByteCount() {
        return (chunks.size() - 1) * maxChunkBytes;
    }

    public long getSyncedIndex() {
        return groupSync.getSyncedIndex();
    }

    public long getContiguousStart() {
        return contiguousChunk.getFirstIndex();
    }

    /** Returns whether the first release has written the chunk at {@link #getContiguousStart}. */
    public boolean beginsInFirstRelease() {
        return loadChunk(getContiguousStart()).isFromFirstRelease();
    }

    /** Returns a time after every row of the entries before {@link #getContiguousStart}. */
    public long getRetainedFrom() {
        return contiguousChunk.getPriorRowsEnd();
    }

    /** Returns the entries that the log lacks, oldest first. It does not know whether they are trimmed or lost. */
    public List<LogGap> getGaps() {
        return gaps;
    }

    /** Returns the index after the last entry that the log holds before {@code endIndex}, or 0 if it holds none. */
    public long findHeldEnd(long endIndex) {
        Map.Entry<Long, Chunk> entry = chunks.lowerEntry(Math.min(endIndex, getLastIndex() + 1));
        return entry == null ? 0 : Math.min(endIndex, entry.getValue().getEndIndex());
    }

    /** Returns the first index of the chunk that holds {@code index}, or 0 if there is none. */
    public long findChunkStart(long index) {
        Map.Entry<Long, Chunk> entry = chunks.floorEntry(index);
        return entry != null && index < entry.getValue().getEndIndex() ? entry.getKey() : 0;
    }

    /** Returns a time after every row of the entries before {@code index}, which the log must hold. */
    public long computePriorRowsEnd(long index) {
        Chunk chunk = loadChunk(index);
        List<LogEntry> priorEntries = chunk.getEntries().subList(0, (int) (index - chunk.getFirstIndex()));
        return Math.max(
                chunk.getPriorRowsEnd(), ChunkSummary.compute(priorEntries).getRowsEnd());
    }

    public LogEntry getEntry(long index) {
        Chunk chunk = loadChunk(index);
        return chunk.getEntries().get((int) (index - chunk.getFirstIndex()));
    }

    public EncodedEntry readEntry(long index) {
        return loadChunk(index).readEntry(index);
    }

    /** Returns the first entries of {@code [from, to)} that take {@code minBytes}, or fewer if their chunk ends before. */
    public EntryRange findRange(long from, long to, int minBytes) {
        return loadChunk(from).findRange(from, to, minBytes);
    }

    /** Returns whether the entries from {@code index} on take at least {@code minBytes}. */
    public boolean hasBytesFrom(long index, int minBytes) {
        int remainingBytes = minBytes;
        for (long from = index; from <= getLastIndex() && remainingBytes > 0; ) {
            EntryRange range = findRange(from, getLastIndex() + 1, remainingBytes);
            remainingBytes -= range.byteCount();
            from = range.endIndex();
        }
        return remainingBytes <= 0;
    }

    /** Appends an entry, or throws and appends nothing. */
    public void append(EncodedEntry entry) {
        prepareActiveChunk();
        activeChunk.append(entry);
        groupSync.setWrittenIndex(getLastIndex());
    }

    /** Like {@link #append}, for an entry of {@code block}. */
    public void appendRecord(RecordBlock block, RecordBlock.Entry entry) {
        prepareActiveChunk();
        activeChunk.appendRecord(block, entry);
        groupSync.setWrittenIndex(getLastIndex());
    }

    private void prepareActiveChunk() {
        if (activeChunk.getSummary() != null
                || isActiveChunkDamaged()
                || isActiveIndexFull()
                || activeChunk.isFull(maxChunkBytes)) {
            sealChunk(activeChunk);
            activeChunk = createChunk(
                    activeChunk.getEndIndex(),
                    activeChunk.computeRowsEnd(),
                    activeChunk.getTerms().lastId());
        }
        activeIndexAccount.setBytes(
                Chunk.INDEX_BYTES_PER_ENTRY * (activeChunk.getEndIndex() - activeChunk.getFirstIndex()));
    }

    /** A node with many logs seals their chunks early, unless the summaries would then take more than the index that it frees. */
    private boolean isActiveIndexFull() {
        int entryCount = activeChunk.getEntries().size();
        return entryCount >= MAX_CHUNK_ENTRY_COUNT
                || (entryCount >= Math.max(MIN_CHUNK_ENTRY_COUNT, ENTRIES_PER_SUMMARY * chunks.size())
                        && activeIndexAccount.isHolderOverQuota(ACTIVE_INDEX_QUOTA_DIVISOR));
    }

    /**
     * Returns a reader of a range that {@link #findRange} has just returned.
     */
    public RangeReader createReader(EntryRange range) {
        return loadChunk(range.firstIndex()).createReader(range);
    }

    /**
     * Reads a range that {@link #findRange} has just returned, on a background worker. Fails with UNAVAILABLE if the log has
     * lost it meanwhile.
     */
    public CompletableFuture<List<EncodedEntry>> readEntries(EntryRange range) {
        return createReader(range)
                .prepareRead()
                .thenCompose(reader -> scheduler.runOnWorker(true, () -> {
                    RecordBlock block = reader.get();
                    return block.getEntries().stream().map(block::copyEntry).toList();
                }))
                .thenApply(entries -> {
                    if (groupSync.isClosed()
                            || LongStream.range(range.firstIndex(), range.endIndex())
                                    .anyMatch(index -> findChunkStart(index) == 0)) {
                        throw new AustralisException(
                                AustralisException.Code.UNAVAILABLE, "the log no longer has " + range);
                    }
                    return entries;
                });
    }

    /** Calls back when all earlier changes are durable. A callback that is already waiting runs once. */
    public void sync(Runnable callback) {
        groupSync.request(callback);
    }

    /** Removes the synced entries from the storage's cache that are over one chunk before {@code index}. Indexes stay cached. */
    public void evictOldEntries(long index) {
        Long endIndex = chunks.lowerKey(findChunkStart(Math.min(index, getSyncedIndex())));
        if (endIndex != null && endIndex > cachedStartIndex) {
            for (Chunk chunk : chunks.subMap(cachedStartIndex, endIndex).values()) {
                storage.evictCachedBytes(chunk.getPath(), chunk.getSealedEntryBytes());
            }
            cachedStartIndex = endIndex;
        }
    }

    /** Removes the entries after {@code index}. Call {@link #sync} and wait for it before appending. */
    public void truncateAfter(long index) {
        if (syncedRange != null && index < syncedRange.getLast()) {
            long chunkStart = findChunkStart(index);
            syncedRange.update(chunkStart, chunkStart, groupSync.trackSync());
        }
        while (activeChunk.getFirstIndex() > index + 1) {
            eraseActiveChunk();
            activeChunk = chunks.lastEntry().getValue();
        }
        loadedChunks.remove(activeChunk);
        activeChunk.truncate(index + 1);
        updateBounds();
    }

    /** Leaves a gap up to the end of {@code outline}, all of whose rows are before {@code rowsEnd}. */
    public void skipTo(LogOutline outline, long rowsEnd) {
        long index = outline.lastIndex();
        Chunk nextChunk = Chunk.create(storage, directory.getChunkPath(index + 1), index + 1, rowsEnd, outline);
        if (activeChunk.getEntries().isEmpty()) {
            eraseActiveChunk();
        } else {
            sealChunk(activeChunk);
        }
        chunks.put(index + 1, nextChunk);
        activeChunk = nextChunk;
        updateBounds();
    }

    /** Moves a sealed, synced and unloaded chunk of another path into a gap, or over one with the same entries, and calls back when that is done. */
    public void adoptChunk(Chunk source, Runnable callback) {
        String path = directory.getChunkPath(source.getFirstIndex());
        Chunk replacedChunk = chunks.get(source.getFirstIndex());
        if (replacedChunk != null) {
            loadedChunks.remove(replacedChunk);
            replacedChunk.unload();
        }
        storage.rename(source.getPath(), path, callback);
        chunks.put(source.getFirstIndex(), Chunk.open(storage, path, Long.MAX_VALUE));
        updateBounds();
    }

    /** Returns the first chunk that begins at or after {@code index}, or null if that is the last one. */
    @Nullable
    Chunk findOlderChunk(long index) {
        Map.Entry<Long, Chunk> entry = chunks.ceilingEntry(index);
        return entry == null || entry.getValue().equals(activeChunk) ? null : entry.getValue();
    }

    /** Returns the chunks that a restored copy must check before it uses this log, whose terms are those of {@code outline}. */
    public UnprovenChunks findUnprovenChunks(LogOutline outline) {
        return new UnprovenChunks(directory, List.copyOf(chunks.values()), outline);
    }

    /** See {@link ChunkDirectory#discardDisputedEntries}. */
    public List<Span> listDisputedIndexes() {
        return directory.listDisputedIndexes();
    }

    int getChunkCount() {
        return chunks.size();
    }

    /**
     * Turns the damaged entries of one chunk up to {@code maxIndex}, in which a read has found damage, into gaps, so that
     * they are copied again. Its other entries stay in the log, since they may be damaged on the other members.
     */
    public void removeDamagedEntries(long maxIndex) {
        for (Chunk chunk : chunks.headMap(activeChunk.getFirstIndex(), false).values()) {
            AustralisException damage = chunk.getDamage();
            if (damage != null && chunk.getEndIndex() <= maxIndex + 1) {
                List<Chunk> runs = directory.splitChunk(chunk, damage);
                chunks.remove(chunk.getFirstIndex());
                loadedChunks.remove(chunk);
                for (Chunk run : runs) {
                    chunks.put(run.getFirstIndex(), run);
                    loadChunk(run.getFirstIndex()).sync(groupSync.trackSync());
                }
                updateBounds();
                return;
            }
        }
    }

    /** Returns whether a read has found damage in the last chunk. The next append seals that chunk with its index from memory. */
    public boolean isActiveChunkDamaged() {
        return activeChunk.getDamage() != null;
    }

    /** Returns whether a read has found damage in a chunk that {@link #removeDamagedEntries} keeps for {@code maxIndex}. */
    public boolean hasDamagedTail(long maxIndex) {
        long firstIndex =
                Math.min(activeChunk.getFirstIndex(), Objects.requireNonNullElse(chunks.floorKey(maxIndex + 1), 0L));
        return chunks.tailMap(firstIndex).values().stream().anyMatch(chunk -> chunk.getDamage() != null);
    }

    /** Returns the end of the rows of the oldest chunks that lie wholly before {@code time}, or {@code BEGINNING}. */
    public long findTrimmableEnd(long time) {
        long end = Timestamps.BEGINNING;
        for (Chunk chunk : chunks.headMap(chunks.lastKey()).values()) {
            long rowsEnd = findTrimTime(chunk);
            if (rowsEnd > time) {
                break;
            }
            end = Math.max(end, rowsEnd);
        }
        return end;
    }

    /** Returns the first index that {@link #trim} keeps. */
    public long findTrimEndIndex(long maxIndex, long time) {
        for (Chunk chunk : chunks.headMap(chunks.lastKey()).values()) {
            if (chunk.getEndIndex() > maxIndex + 1
                    || (syncedRange != null && chunk.getFirstIndex() >= syncedRange.getLast())
                    || findTrimTime(chunk) > time) {
                return chunk.getFirstIndex();
            }
        }
        return chunks.lastKey();
    }

    /** Returns the first index of the newest chunk that may have rows in {@code [from, to)}, or 0. */
    long findLastChunkWithRows(long from, long to) {
        return listChunksFrom(from).stream()
                .filter(chunk -> chunk.mayHaveRowsIn(from, to))
                .mapToLong(Chunk::getFirstIndex)
                .findFirst()
                .orElse(0);
    }

    /** Passes on the entries of the chunk at {@code chunkStart} without waiting for the disk, or none if they cannot be read. */
    public void readIndex(long chunkStart, Consumer<List<LogEntry>> callback) {
        Chunk chunk = Objects.requireNonNull(chunks.get(chunkStart));
        if (chunk.isLoaded()) {
            callback.accept(chunk.getEntries());
            return;
        }
        chunk.prefetchIndex(() -> callback.accept(
                holdsSealedChunk(chunk) && loadedChunks.tryLoadIndex(chunk) ? chunk.getEntries() : List.of()));
    }

    /** Loads the indexes of the last few chunks before {@code endIndex}, without waiting for the disk. */
    public CompletableFuture<Void> prefetchIndexesBefore(long endIndex) {
        return loadedChunks.prefetchIndexes(
                chunks.headMap(endIndex, false).descendingMap().values().stream(), this::holdsSealedChunk);
    }

    /** Loads the indexes of the first few chunks with rows in {@code [from, to)}, without waiting for the disk. */
    public CompletableFuture<Void> prefetchIndexes(long from, long to) {
        return loadedChunks.prefetchIndexes(
                listChunksFrom(from).reversed().stream()
                        .filter(chunk ->
                                chunk.getSummary() != null && chunk.getSummary().mayHaveRowsIn(from, to)),
                this::holdsSealedChunk);
    }

    /** Deletes the oldest chunks whose entries are at or below {@code maxIndex} and whose rows are before {@code time}. */
    public void trim(long maxIndex, long time) {
        long endIndex = findTrimEndIndex(maxIndex, time);
        if (chunks.firstKey() >= endIndex) {
            return;
        }
        while (chunks.firstKey() < endIndex) {
            Chunk chunk = chunks.pollFirstEntry().getValue();
            loadedChunks.remove(chunk);
            directory.deleteChunk(chunk);
        }
        updateBounds();
    }

    /**
     * Visits the segments from {@code minIndex} on that may have rows in {@code [from, to)}, newest first. The visitor may
     * read entries.
     */
    public void visitSegments(long minIndex, long from, long to, SegmentVisitor visitor) {
        visitSegments(minIndex, from, to, null, visitor);
    }

    /** Like the other overload, but may skip the segments that have none of {@code streams}, unless that is null. */
    public void visitSegments(long minIndex, long from, long to, @Nullable StreamSet streams, SegmentVisitor visitor) {
        for (Chunk chunk : chunks.descendingMap().values()) {
            ChunkSummary summary = chunk.getSummary();
            if ((summary == null || summary.mayHaveRowsIn(from, to))
                    && (streams == null || chunk.mayHaveRowsOf(streams))) {
                List<LogEntry> entries = loadChunk(chunk.getFirstIndex()).getEntries();
                TimeIndex timeIndex = chunk.getTimeIndex();
                int minOffset = (int) Math.max(0, minIndex - chunk.getFirstIndex());
                IntUnaryOperator findPrevious =
                        streams == null ? IntUnaryOperator.identity() : chunk.findOffsets(streams)::previousSetBit;
                for (int offset = findPrevious.applyAsInt(entries.size() - 1);
                        offset >= minOffset;
                        offset = findPrevious.applyAsInt(offset - 1)) {
                    if (!timeIndex.mayHaveRowsIn(offset, from, to)) {
                        offset -= offset % TimeIndex.PAGE_ENTRY_COUNT;
                    } else if (entries.get(offset) instanceof LogEntry.Segment segment
                            && segment.mayHaveRowsIn(from, to)
                            && !visitor.visit(chunk.getFirstIndex() + offset, segment)) {
                        return;
                    }
                }
            }
            if (chunk.getPriorRowsEnd() <= from || chunk.getFirstIndex() <= minIndex) {
                return;
            }
        }
    }

    /** Returns a time by which {@code rowCount} rows at or after {@code from} have passed, or END, without any I/O. */
    public long findRowCountBound(long from, long rowCount) {
        List<ChunkSummary> summaries = new ArrayList<>();
        for (Chunk chunk : listChunksFrom(from)) {
            ChunkSummary summary = chunk.getSummary();
            if (summary != null
                    && summary.rowCount() > 0
                    && summary.rowSpans().getFirst().from() >= from) {
                summaries.add(summary);
            }
        }
        long passedCount = 0;
        long bound = from;
        for (ChunkSummary summary : summaries.reversed()) {
            passedCount += summary.rowCount();
            bound = Math.max(bound, summary.getRowsEnd());
            if (passedCount > rowCount) {
                return bound;
            }
        }
        return Timestamps.END;
    }

    /** Like {@link #findRowCountBound}, but at most {@code limit}, and by single entries. It loads their indexes. */
    public long findExactRowCountBound(long from, long limit, long rowCount) {
        long bound = Math.min(limit, findRowCountBound(from, rowCount));
        long passedCount = 0;
        PriorityQueue<LogEntry.Segment> passedSegments =
                new PriorityQueue<>((first, second) -> Long.compare(second.rowsEnd(), first.rowsEnd()));
        for (Chunk chunk : listChunksFrom(from).reversed()) {
            ChunkSummary summary = chunk.getSummary();
            if (summary != null && !summary.mayHaveRowsIn(from, bound)) {
                continue;
            }
            List<LogEntry> entries = loadChunk(chunk.getFirstIndex()).getEntries();
            TimeIndex timeIndex = chunk.getTimeIndex();
            for (int offset = 0; offset < entries.size(); offset++) {
                if (!timeIndex.mayHaveRowsIn(offset, from, bound)) {
                    offset |= TimeIndex.PAGE_ENTRY_COUNT - 1;
                } else if (entries.get(offset) instanceof LogEntry.Segment segment
                        && segment.rowCount() > 0
                        && segment.firstRowTime() >= from
                        && segment.rowsEnd() < bound) {
                    passedSegments.add(segment);
                    passedCount += segment.rowCount();
                    while (passedCount > rowCount) {
                        LogEntry.Segment latest = passedSegments.remove();
                        passedCount -= latest.rowCount();
                        bound = latest.rowsEnd();
                    }
                }
            }
        }
        return bound;
    }

    /** Closes the files. No further callback runs. */
    public void close() {
        groupSync.close();
        chunks.values().forEach(Chunk::unload);
        loadedChunks.clear();
        activeIndexAccount.setBytes(0);
    }

    /** Returns the time before which rows are unreadable once a sealed chunk is trimmed. A salvaged successor may state a later one. */
    private long findTrimTime(Chunk chunk) {
        Chunk successor = chunks.get(chunk.getEndIndex());
        return successor == null ? chunk.computeRowsEnd() : successor.getPriorRowsEnd();
    }

    /** Returns the chunks that may have rows at or after {@code time}, newest first. */
    private List<Chunk> listChunksFrom(long time) {
        List<Chunk> result = new ArrayList<>();
        for (Chunk chunk : chunks.descendingMap().values()) {
            result.add(chunk);
            if (chunk.getPriorRowsEnd() <= time) {
                break;
            }
        }
        return result;
    }

    /** A chunk may have been trimmed, truncated or closed during a prefetch. */
    boolean holdsSealedChunk(Chunk chunk) {
        return !groupSync.isClosed() && chunk.equals(chunks.get(chunk.getFirstIndex())) && chunk.getSummary() != null;
    }

    private void addRecoveredChunk(Chunk chunk) {
        if (!chunks.isEmpty()) {
            sealChunk(chunks.lastEntry().getValue());
        }
        chunks.put(chunk.getFirstIndex(), chunk);
        if (chunk.getSummary() != null && chunk.isLoaded()) {
            // The process may have died before the sync that followed the sealing.
            loadChunk(chunk.getFirstIndex()).sync(groupSync.trackSync());
        }
    }

    private Chunk createChunk(long firstIndex, long priorRowsEnd, long priorTermId) {
        Chunk chunk = Chunk.create(storage, directory.getChunkPath(firstIndex), firstIndex, priorRowsEnd, priorTermId);
        chunks.put(firstIndex, chunk);
        return chunk;
    }

    private void sealChunk(Chunk chunk) {
        if (chunk.getSummary() == null) {
            chunk.seal();
            chunk.sync(groupSync.trackSync());
            loadChunk(chunk.getFirstIndex());
        }
    }

    private void eraseActiveChunk() {
        Chunk chunk = activeChunk;
        chunks.remove(chunk.getFirstIndex());
        loadedChunks.remove(chunk);
        chunk.unload();
        Runnable callback = groupSync.trackSync();
        runWhenRangeIsDurable(() -> {
            if (chunks.containsKey(chunk.getFirstIndex())) {
                // A new chunk has replaced the file.
                callback.run();
            } else {
                directory.eraseChunk(chunk, callback);
            }
        });
    }

    private void runWhenRangeIsDurable(Runnable action) {
        if (syncedRange == null) {
            action.run();
            return;
        }
        syncedRange.runWhenDurable(() -> {
            if (!groupSync.isClosed()) {
                action.run();
            }
        });
    }

    private void raiseSyncedRange(long syncedIndex) {
        long chunkStart = findChunkStart(syncedIndex);
        if (syncedRange != null && chunkStart > syncedRange.getLast()) {
            syncedRange.update(chunkStart, chunkStart, groupSync.trackSync());
        }
    }

    /** Returns the chunk that holds {@code index}, and marks it as the most recently used. */
    private Chunk loadChunk(long index) {
        Chunk chunk = Objects.requireNonNull(chunks.floorEntry(index), "the log lacks the index")
                .getValue();
        if (chunk.getSummary() != null) {
            loadedChunks.recordUse(chunk);
        }
        return chunk;
    }

    private void syncActiveChunk() {
        Runnable callback = groupSync.trackSync();
        // The sync completes a truncation.
        runWhenRangeIsDurable(() -> {
            // The round's entries are in the active chunk, or in sealed ones whose syncs have begun.
            groupSync.limitRound();
            if (activeChunk.isLoaded()) {
                loadChunk(activeChunk.getFirstIndex()).sync(callback);
            } else {
                // The chunk is sealed, so its last sync has begun already. Loading its index could find damage.
                callback.run();
            }
        });
    }

    private void updateBounds() {
        groupSync.setWrittenIndex(getLastIndex());
        List<LogGap> newGaps = new ArrayList<>();
        contiguousChunk = chunks.firstEntry().getValue();
        long nextIndex = 1;
        for (Chunk chunk : chunks.values()) {
            if (chunk.getFirstIndex() > nextIndex) {
                newGaps.add(new LogGap(nextIndex, chunk.getFirstIndex(), chunk.getPriorRowsEnd()));
                contiguousChunk = chunk;
            }
            nextIndex = chunk.getEndIndex();
        }
        gaps = List.copyOf(newGaps);
    }
}

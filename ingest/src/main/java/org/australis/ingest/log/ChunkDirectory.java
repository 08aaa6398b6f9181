package org.australis.ingest.log;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.storage.RestoreMarkers;
import org.australis.core.storage.SyncedRange;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.LogOutline;

/** The files of one log. */
final class ChunkDirectory {

    private static final String SUFFIX = ".log";
    private static final String TEMPORARY_SUFFIX = ".tmp";
    private static final Pattern DISPUTED_FILE_NAME =
            Pattern.compile("[0-9]{19}\\.log\\.disputed-([0-9]{1,18})-([0-9]{1,18})\\.[a-z]+");

    private final Storage storage;
    private final String path;
    private final Supplier<Runnable> syncTracker;
    /** While {@link #openChunks} runs, the end of the last chunk that has contradicted the checkpoint. */
    private long divergentEndIndex;

    /** {@code syncTracker} returns the callback for a change that must be durable before the log's next sync ends. */
    ChunkDirectory(Storage storage, String path, Supplier<Runnable> syncTracker) {
        this.syncTracker = syncTracker;
        this.storage = storage;
        this.path = path;
    }

    String getChunkPath(long firstIndex) {
        return String.format(Locale.ROOT, "%s/%019d%s", path, firstIndex, SUFFIX);
    }

    /**
     * Opens the chunks in the order of their indexes, and verifies the last one and those beyond the checkpoint.
     * Entries that differ from the log of {@code checkpoint} are taken out of use.
     *
     * @param lastSyncedStart no chunk that begins after this index has an acknowledged entry; 0 if that is unknown
     */
    List<Chunk> openChunks(
            LogOutline checkpoint,
            long checkpointRowsEnd,
            Predicate<LogEntry.Segment> isInCheckpoint,
            long lastSyncedStart) {
        long checkpointIndex = checkpoint.lastIndex();
        List<Long> starts = new ArrayList<>();
        for (String name : storage.list(path)) {
            if (name.endsWith(TEMPORARY_SUFFIX)) {
                storage.delete(path + "/" + name);
            } else if (parseFirstIndex(name) >= 0) {
                starts.add(parseFirstIndex(name));
            }
        }
        List<Chunk> chunks = new ArrayList<>();
        divergentEndIndex = 0;
        try {
            for (int index = 0; index < starts.size(); index++) {
                long firstIndex = starts.get(index);
                String chunkPath = getChunkPath(firstIndex);
                boolean isLast = index == starts.size() - 1;
                try {
                    chunks.addAll(removeDivergentEntries(
                            Chunk.open(storage, chunkPath, isLast ? 0 : checkpointIndex + 1), checkpoint));
                } catch (AustralisException exception) {
                    if (exception.code() != AustralisException.Code.CORRUPT) {
                        throw exception;
                    }
                    if (RecordFile.isNeverSynced(storage, chunkPath)
                            && (firstIndex > Math.max(checkpointIndex, lastSyncedStart)
                                    || !hasRecordBytes(chunkPath))) {
                        // A power loss has interrupted its creation or erasure, or a gap or the synced range shows the
                        // loss.
                        eraseFile(chunkPath, syncTracker.get());
                        continue;
                    }
                    ChunkSalvage salvage = createSalvage(chunkPath, checkpointIndex);
                    salvage.setCheckpointTest(isInCheckpoint);
                    List<Chunk> runs =
                            salvage.copyRuns(firstIndex, findPriorRowsEnd(chunks, firstIndex), checkpointRowsEnd);
                    if (!isLast && starts.get(index + 1) <= checkpointIndex + 1) {
                        RecordFile.quarantineFile(storage, chunkPath, exception);
                    } else {
                        // Entries after the checkpoint may be lost without leaving a gap.
                        UnrepairedFiles.addFile(storage, chunkPath, exception);
                    }
                    adoptRuns(runs).forEach(run -> chunks.addAll(removeDivergentEntries(run, checkpoint)));
                }
            }

            removeOverlaps(chunks);
            removeReplacedChunks(chunks, checkpointIndex, isInCheckpoint);
        } catch (AustralisException | UncheckedIOException exception) {
            chunks.forEach(Chunk::unload);
            throw exception;
        }
        return chunks;
    }

    /**
     * Returns the part of {@code chunk} that agrees with {@code checkpoint}. A backup may have copied the chunk before its
     * uncommitted entries were truncated, and the checkpoint after that.
     */
    private List<Chunk> removeDivergentEntries(Chunk chunk, LogOutline checkpoint) {
        // A chunk of an earlier format version cannot show that it is not the continuation of replaced entries.
        long divergenceIndex = chunk.getFirstIndex() == divergentEndIndex
                        && chunk.getFirstIndex() <= checkpoint.lastIndex()
                        && chunk.getTerms().priorId() == ChunkTerms.UNKNOWN_ID
                ? chunk.getFirstIndex()
                : findDivergence(chunk, checkpoint);
        if (divergenceIndex == chunk.getEndIndex()) {
            return List.of(chunk);
        }
        divergentEndIndex = chunk.getEndIndex();
        SpanSet divergentIndexes = new SpanSet();
        divergentIndexes.add(divergenceIndex, Long.MAX_VALUE);
        AustralisException cause = AustralisException.corrupt(
                "its entries from index " + divergenceIndex + " on are not those that the checkpoint has committed");
        try {
            return splitChunk(chunk, cause, divergentIndexes);
        } finally {
            chunk.unload();
        }
    }

    /** Returns the first index at which {@code chunk} contradicts the terms of {@code checkpoint}, or its end index. */
    private static long findDivergence(Chunk chunk, LogOutline checkpoint) {
        long firstIndex = chunk.getFirstIndex();
        long endIndex = chunk.getEndIndex();
        if (firstIndex > checkpoint.lastIndex() + 1) {
            return endIndex;
        }
        long termId = ChunkTerms.computeId(checkpoint, firstIndex - 1);
        if (ChunkTerms.areDifferent(chunk.getTerms().priorId(), termId)) {
            return firstIndex;
        }
        // A chunk without stored terms is loaded only if a term begins in it.
        long lastId = chunk.getTerms().lastId() == ChunkTerms.UNKNOWN_ID
                ? termId
                : chunk.getTerms().lastId();
        boolean wasLoaded = chunk.isLoaded();
        if (!wasLoaded && lastId == ChunkTerms.computeId(checkpoint, endIndex - 1)) {
            return endIndex;
        }
        List<LogEntry> entries = chunk.getEntries();
        if (!wasLoaded) {
            chunk.unload();
        }
        for (long index = firstIndex; index < Math.min(endIndex, checkpoint.lastIndex() + 1); index++) {
            termId = ChunkTerms.computeNextId(termId, entries.get((int) (index - firstIndex)));
            if (termId != ChunkTerms.computeId(checkpoint, index)) {
                return index;
            }
        }
        return endIndex;
    }

    /**
     * Replaces each chunk that overlaps later ones by those of its entries that fill their gaps. It is from a backup, or was
     * trimmed before a power loss. It never extends the log, since its last entries may have been truncated since.
     */
    private void removeOverlaps(List<Chunk> chunks) {
        SpanSet laterIndexes = new SpanSet();
        for (Chunk chunk : List.copyOf(chunks).reversed()) {
            long firstIndex = chunk.getFirstIndex();
            long endIndex = chunk.getEndIndex();
            if (firstIndex == endIndex) {
                continue;
            }
            if (!laterIndexes.intersect(firstIndex, endIndex).isEmpty()) {
                List<Chunk> runs = splitChunk(
                        chunk,
                        AustralisException.corrupt(
                                "it overlaps later chunks; the entries that they lack stay in the log"),
                        laterIndexes);
                chunks.remove(chunk);
                // A run may have replaced the file of an empty chunk.
                runs.forEach(run -> chunks.removeIf(other -> other.getFirstIndex() == run.getFirstIndex()));
                chunks.addAll(runs);
            }
            laterIndexes.add(firstIndex, laterIndexes.isEmpty() ? Long.MAX_VALUE : endIndex);
        }
        chunks.sort(Comparator.comparingLong(Chunk::getFirstIndex));
    }

    /** Returns whether the log is from a restored copy, and its chunks without terms have not been checked since. */
    boolean needsCheck() {
        return !RestoreMarkers.listMarkers(storage).isEmpty() && !storage.exists(getCheckedPath());
    }

    void markChecked() {
        storage.open(getCheckedPath()).close();
    }

    private String getCheckedPath() {
        return path + "/checked-"
                + Integer.toHexString(RestoreMarkers.listMarkers(storage).hashCode());
    }

    /** Takes a chunk out of use, and marks the copy as unrepaired. {@code evidence} says why a later term may have replaced its entries. */
    void discardReplacedChunk(Chunk chunk, String evidence) {
        chunk.unload();
        UnrepairedFiles.addFile(
                storage,
                chunk.getPath(),
                AustralisException.corrupt(evidence + ", so a later term may have replaced them"));
    }

    /**
     * Takes the entries of {@code chunk} in {@code indexes} out of use, and marks the copy as unrepaired. The name of the former file
     * records {@code indexes} for the holders that compare their logs later. {@code rowsEnd} is a time after the rows of every version of them.
     */
    void discardDisputedEntries(Chunk chunk, Span indexes, long rowsEnd) {
        SpanSet omittedIndexes = new SpanSet();
        omittedIndexes.add(indexes.from(), indexes.to());
        List<Chunk> runs = copyRuns(chunk, omittedIndexes, rowsEnd);
        UnrepairedFiles.addFile(
                storage,
                chunk.getPath(),
                chunk.getPath() + ".disputed-" + indexes.from() + "-" + indexes.to(),
                AustralisException.corrupt("the restored holders have different entries from index " + indexes.from()
                        + " to " + (indexes.to() - 1) + ", and nothing tells which were committed"));
        for (Chunk run : adoptRuns(runs)) {
            run.sync(() -> {});
            run.unload();
        }
    }

    List<Span> listDisputedIndexes() {
        return storage.list(path).stream()
                .map(DISPUTED_FILE_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new Span(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .toList();
    }

    /** Only a file-by-file copy has such chunks. */
    private void removeReplacedChunks(
            List<Chunk> chunks, long checkpointIndex, Predicate<LogEntry.Segment> isInCheckpoint) {
        if (chunks.stream().anyMatch(ReplacedChunks::lacksTerms) && needsCheck()) {
            for (Chunk chunk : ReplacedChunks.findChunks(chunks, checkpointIndex, isInCheckpoint)) {
                chunks.remove(chunk);
                discardReplacedChunk(chunk, "its segments contradict the checkpoint or another chunk");
            }
        }
    }

    /** Replaces a sealed and damaged chunk by unsynced chunks of its intact entries. On a full disk it throws, and changes nothing. */
    List<Chunk> splitChunk(Chunk chunk, AustralisException damage) {
        return splitChunk(chunk, damage, new SpanSet());
    }

    private List<Chunk> splitChunk(Chunk chunk, AustralisException damage, SpanSet omittedIndexes) {
        List<Chunk> runs = copyRuns(chunk, omittedIndexes, Timestamps.BEGINNING);
        RecordFile.quarantineFile(storage, chunk.getPath(), damage);
        return adoptRuns(runs);
    }

    /** Copies the other intact entries to temporary files, and unloads {@code chunk}. */
    private List<Chunk> copyRuns(Chunk chunk, SpanSet omittedIndexes, long otherRowsEnd) {
        ChunkSalvage salvage = createSalvage(chunk.getPath(), chunk.getEndIndex() - 1);
        salvage.omitEntries(omittedIndexes, otherRowsEnd);
        List<Chunk> runs = salvage.copyRuns(chunk.getFirstIndex(), chunk.getPriorRowsEnd(), chunk.computeRowsEnd());
        chunk.unload();
        return runs;
    }

    /** Takes a chunk out of use whose entries cannot be replayed, because the log lacks their predecessor. */
    void quarantineChunk(Chunk chunk) {
        chunk.unload();
        RecordFile.quarantineFile(
                storage,
                chunk.getPath(),
                AustralisException.corrupt("the entry before index " + chunk.getFirstIndex()
                        + " is missing or has another term, and no checkpoint covers it"),
                syncTracker.get());
    }

    /** Returns {@code range}. If that is after {@code lastChunkStart}, the copy is unrepaired and the range is reset. */
    SyncedRange verifySyncedRange(SyncedRange range, String rangeDirectory, long lastChunkStart) {
        if (range.getLast() <= lastChunkStart) {
            return range.getLast() == 0 ? syncRange(range) : range;
        }
        UnrepairedFiles.addFile(
                storage,
                range.getPath(),
                AustralisException.corrupt(getChunkPath(range.getLast())
                        + " had been synced, but it or an earlier chunk is missing or damaged"));
        return syncRange(new SyncedRange(storage, rangeDirectory));
    }

    /** Returns the index after the last chunk, or {@code Long.MAX_VALUE} if that chunk is damaged or may be lost. */
    long findIntactEnd(long lastSyncedStart) {
        List<String> names = storage.list(path).stream()
                .filter(name -> name.endsWith(SUFFIX))
                .toList();
        if (lastSyncedStart == 0
                || names.isEmpty()
                || !getChunkPath(lastSyncedStart).equals(path + "/" + names.getLast())) {
            return Long.MAX_VALUE;
        }
        try {
            Chunk chunk = Chunk.open(storage, getChunkPath(lastSyncedStart), 0);
            long endIndex = chunk.getEndIndex();
            chunk.unload();
            return endIndex;
        } catch (AustralisException | UncheckedIOException _) {
            // Opening the log meets the same error, and handles it.
            return Long.MAX_VALUE;
        }
    }

    /** A new range must be durable before a checkpoint, since its absence then counts as damage. */
    private SyncedRange syncRange(SyncedRange range) {
        Storage.File file = storage.open(range.getPath());
        file.sync(syncTracker.get());
        file.close();
        return range;
    }

    /** Deletes a chunk whose content would do no harm if a power loss brought it back. */
    void deleteChunk(Chunk chunk) {
        chunk.unload();
        storage.delete(chunk.getPath());
    }

    /** Deletes a chunk whose content must not come back, and calls back when that is certain. */
    void eraseChunk(Chunk chunk, Runnable callback) {
        chunk.unload();
        eraseFile(chunk.getPath(), callback);
    }

    private void eraseFile(String chunkPath, Runnable callback) {
        Storage.File file = storage.open(chunkPath);
        file.truncate(0);
        file.sync(callback);
        file.close();
        storage.delete(chunkPath);
    }

    private boolean hasRecordBytes(String chunkPath) {
        Storage.File file = storage.open(chunkPath);
        try {
            return file.size() > RecordFile.HEADER_BYTES;
        } finally {
            file.close();
        }
    }

    private ChunkSalvage createSalvage(String chunkPath, long checkpointIndex) {
        return new ChunkSalvage(
                storage,
                RecordFile.openForSalvage(storage, chunkPath, FileFormats.INGEST_LOG),
                index -> getChunkPath(index) + TEMPORARY_SUFFIX,
                checkpointIndex);
    }

    private List<Chunk> adoptRuns(List<Chunk> runs) {
        runs.forEach(run -> storage.rename(run.getPath(), getChunkPath(run.getFirstIndex()), () -> {}));
        return runs.stream()
                .map(run -> Chunk.open(storage, getChunkPath(run.getFirstIndex()), 0))
                .toList();
    }

    /** Returns a time after every row before {@code firstIndex}, or END unless {@code earlierChunks} end there. */
    private static long findPriorRowsEnd(List<Chunk> earlierChunks, long firstIndex) {
        if (earlierChunks.isEmpty()) {
            return firstIndex == 1 ? Timestamps.BEGINNING : Timestamps.END;
        }
        return earlierChunks.getLast().getEndIndex() == firstIndex
                ? earlierChunks.getLast().computeRowsEnd()
                : Timestamps.END;
    }

    /** Returns the first index of the chunk with the file name {@code name}, or -1 if that is no name of a chunk. */
    static long parseFirstIndex(String name) {
        return name.matches("[0-9]{19}\\" + SUFFIX) ? Long.parseLong(name.replace(SUFFIX, "")) : -1;
    }
}

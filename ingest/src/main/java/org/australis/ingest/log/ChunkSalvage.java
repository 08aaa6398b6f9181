package org.australis.ingest.log;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Copies each run of intact entries of a damaged chunk to a sealed chunk, so that only the damaged entries are missing. */
final class ChunkSalvage {
    private final Storage storage;
    private final RecordFile source;
    private final LongFunction<String> targetPaths;
    private final long checkpointIndex;
    private Predicate<LogEntry.Segment> isInCheckpoint = _ -> false;
    private SpanSet omittedIndexes = new SpanSet();
    private long omittedRowsEnd = Timestamps.BEGINNING;
    private final List<Chunk> runs = new ArrayList<>();
    private @Nullable Chunk currentRun;
    private long sourceFirstIndex;
    private long nextIndex;

    /** A time after every row before {@link #nextIndex}. */
    private long rowsEnd;

    /** The term of the entry before {@link #nextIndex}. */
    private long termId = ChunkTerms.UNKNOWN_ID;

    /**
     * Prepares the copying.
     *
     * @param targetPaths returns the path for the run with a first index
     * @param checkpointIndex the copying ends at a damaged entry after it, because the state cannot be replayed beyond that
     */
    ChunkSalvage(Storage storage, RecordFile source, LongFunction<String> targetPaths, long checkpointIndex) {
        this.storage = storage;
        this.source = source;
        this.targetPaths = targetPaths;
        this.checkpointIndex = checkpointIndex;
    }

    /** Sets the test of whether a segment's index is at most {@code checkpointIndex}. */
    void setCheckpointTest(Predicate<LogEntry.Segment> test) {
        isInCheckpoint = test;
    }

    /** Leaves out the entries at {@code indexes}. Another version of them may have rows before {@code otherRowsEnd}. */
    void omitEntries(SpanSet indexes, long otherRowsEnd) {
        omittedIndexes = indexes;
        omittedRowsEnd = otherRowsEnd;
    }

    /**
     * Returns the closed runs, or throws and leaves none. It closes the source.
     *
     * @param priorRowsEnd replaces that value of a damaged header; {@code Timestamps.END} if it is unknown
     * @param maxRowsEnd a time after every row of the chunk up to the checkpoint
     */
    List<Chunk> copyRuns(long firstIndex, long priorRowsEnd, long maxRowsEnd) {
        sourceFirstIndex = firstIndex;
        nextIndex = firstIndex;
        try {
            // A damaged file header does not tell whether a sync marker follows it.
            long headerPosition = source.tryRead(source.getFirstPosition()) != null
                    ? source.getFirstPosition()
                    : RecordFile.HEADER_BYTES;
            byte[] header = source.tryRead(headerPosition);
            int headerBytes = Chunk.encodeHeader(firstIndex, priorRowsEnd).length;
            rowsEnd = header == null || header.length != headerBytes
                    ? priorRowsEnd
                    : new WireReader(header, headerBytes - Long.BYTES, Long.BYTES).readLong();
            SequencedMap<Long, LogEntry> index = Chunk.tryReadIndex(source);
            if (index.isEmpty() || rowsEnd == Timestamps.END) {
                copySequentially(headerPosition + RecordFile.RECORD_OVERHEAD_BYTES + headerBytes, maxRowsEnd);
            } else {
                copyByIndex(index);
            }
            runs.forEach(Chunk::seal);
            return runs;
        } catch (UncheckedIOException exception) {
            runs.forEach(run -> storage.delete(run.getPath()));
            throw exception;
        } finally {
            runs.forEach(Chunk::unload);
            source.close();
        }
    }

    private void copyByIndex(SequencedMap<Long, LogEntry> index) {
        for (Map.Entry<Long, LogEntry> entry : index.entrySet()) {
            byte[] payload = tryRead(entry.getKey());
            if (payload != null) {
                if (!tryAdoptHeader(payload)) {
                    return;
                }
                appendEntry(EncodedEntry.decode(EntryHeader.removeHeader(payload)));
            } else if (!(entry.getValue() instanceof LogEntry.Segment segment) || segment.rowCount() == 0) {
                // The index has all of an entry without rows.
                appendEntry(EncodedEntry.encode(entry.getValue()));
            } else if (!trySkipEntry(segment.rowsEnd())) {
                return;
            }
        }
    }

    private void copySequentially(long firstPosition, long maxRowsEnd) {
        for (long position = firstPosition; position < source.size(); ) {
            byte[] payload = tryRead(position);
            if (payload == null) {
                position = skipDamage(position, maxRowsEnd);
                termId = ChunkTerms.UNKNOWN_ID;
                continue;
            }
            if (EntryHeader.isPresent(payload)) {
                rowsEnd = EntryHeader.read(new WireReader(payload)).priorRowsEnd();
            }
            if (!Chunk.isEntry(payload) || rowsEnd == Timestamps.END || !tryAdoptHeader(payload)) {
                return;
            }
            appendEntry(EncodedEntry.decode(EntryHeader.removeHeader(payload)));
            position += RecordFile.RECORD_OVERHEAD_BYTES + payload.length;
        }
    }

    /** Learns the term from the record of the next entry. Returns false if that record continues another log. */
    private boolean tryAdoptHeader(byte[] payload) {
        if (!EntryHeader.isPresent(payload)) {
            return true;
        }
        EntryHeader header = EntryHeader.read(new WireReader(payload));
        if (termId == ChunkTerms.UNKNOWN_ID && header.priorTermId() != termId) {
            termId = header.priorTermId();
            currentRun = null;
        }
        return header.index() == nextIndex && !ChunkTerms.areDifferent(header.priorTermId(), termId);
    }

    /** Advances {@link #nextIndex} to the next intact entry. Returns its position, or the file's size if the copying ends. */
    private long skipDamage(long damagePosition, long maxRowsEnd) {
        long position = damagePosition + source.readRecordSize(damagePosition);
        byte[] payload = source.tryRead(position);
        if (payload != null && Chunk.isEntry(payload) && !EntryHeader.isPresent(payload) && !isSummary(payload)) {
            // In version 1, the damage is known to be one entry only if an intact one follows at its stated size.
            return trySkipEntry(maxRowsEnd) ? position : source.size();
        }
        position = source.findNextRecord(
                damagePosition, reader -> EntryHeader.hasIndexIn(reader, nextIndex + 1, checkpointIndex + 1));
        if (position == source.size()) {
            return skipToLastRun(damagePosition, maxRowsEnd);
        }
        currentRun = null;
        nextIndex = EntryHeader.read(new WireReader(source.read(position))).index();
        return position;
    }

    /** Like {@link #skipDamage} for a sealed chunk of version 1, whose last entries can be counted back from its summary. */
    private long skipToLastRun(long damagePosition, long maxRowsEnd) {
        WireReader trailer = Chunk.tryReadTrailer(source);
        long indexPosition = trailer == null ? 0 : trailer.readLong();
        byte[] summary = trailer == null ? null : source.tryRead(trailer.readLong());
        if (summary == null) {
            return skipToCheckpointRun(damagePosition, maxRowsEnd);
        }
        long endIndex =
                sourceFirstIndex + ChunkSummary.read(new WireReader(summary)).entryCount();
        long runIndex = endIndex;
        long runPosition = source.size();
        long position = damagePosition;
        while (position < indexPosition) {
            runPosition = findEntryWithoutHeader(position);
            position = runPosition;
            for (runIndex = endIndex; position < indexPosition && source.tryRead(position) != null; runIndex--) {
                position += source.readRecordSize(position);
            }
        }
        if (position != indexPosition || runIndex <= nextIndex || runIndex > checkpointIndex + 1) {
            return source.size();
        }
        return startRun(runIndex, runPosition, maxRowsEnd);
    }

    /** Like {@link #skipDamage} for an unsealed chunk of version 1. Of two adjacent segments, the checkpoint covers only the first if that is its last entry. */
    private long skipToCheckpointRun(long damagePosition, long maxRowsEnd) {
        for (long position = findEntryWithoutHeader(damagePosition);
                position < source.size();
                position = findEntryWithoutHeader(position)) {
            long runPosition = position;
            boolean isPreviousCovered = false;
            for (long runIndex = checkpointIndex + 1; runIndex > nextIndex && position < source.size(); runIndex--) {
                byte[] payload = source.tryRead(position);
                if (payload == null || !Chunk.isEntry(payload)) {
                    break;
                }
                LogEntry.Segment segment = tryDecodeSegment(payload);
                if (isPreviousCovered && segment != null && !isInCheckpoint.test(segment)) {
                    return startRun(runIndex, runPosition, maxRowsEnd);
                }
                isPreviousCovered = segment != null && isInCheckpoint.test(segment);
                position += RecordFile.RECORD_OVERHEAD_BYTES + payload.length;
            }
        }
        return source.size();
    }

    private long startRun(long runIndex, long runPosition, long maxRowsEnd) {
        currentRun = null;
        nextIndex = runIndex;
        rowsEnd = Math.max(rowsEnd, maxRowsEnd);
        return runPosition;
    }

    private long findEntryWithoutHeader(long position) {
        return source.findNextRecord(position, reader -> (reader.readByte() & 0xFF) < LogEntry.Type.values().length);
    }

    /** The payload may be a summary whose index and trailer are damaged. */
    private static LogEntry.@Nullable Segment tryDecodeSegment(byte[] payload) {
        try {
            return LogEntry.read(new WireReader(payload)) instanceof LogEntry.Segment segment ? segment : null;
        } catch (AustralisException _) {
            return null;
        }
    }

    /** The summary follows a damaged index, and has no tag. It begins with the number of the entries before it. */
    private boolean isSummary(byte[] payload) {
        WireReader reader = new WireReader(payload);
        try {
            return ChunkSummary.read(reader).entryCount() == nextIndex - sourceFirstIndex
                    && (reader.remaining() == 0 || reader.remaining() == ChunkTerms.BYTES);
        } catch (AustralisException _) {
            return false;
        }
    }

    private byte @Nullable [] tryRead(long position) {
        byte[] payload = source.tryRead(position);
        return payload != null ? payload : source.tryReadWithCorrectedLength(position);
    }

    private void appendEntry(EncodedEntry entry) {
        if (omittedIndexes.contains(nextIndex, nextIndex + 1)) {
            currentRun = null;
        } else {
            if (currentRun == null) {
                long priorRowsEnd =
                        omittedIndexes.contains(nextIndex - 1, nextIndex) ? Math.max(rowsEnd, omittedRowsEnd) : rowsEnd;
                currentRun = Chunk.create(storage, targetPaths.apply(nextIndex), nextIndex, priorRowsEnd, termId);
                runs.add(currentRun);
            }
            currentRun.append(entry);
        }
        nextIndex++;
        termId = ChunkTerms.computeNextId(termId, entry.entry());
        if (entry.entry() instanceof LogEntry.Segment segment) {
            rowsEnd = Math.max(rowsEnd, segment.rowsEnd());
        }
    }

    private boolean trySkipEntry(long entryRowsEnd) {
        currentRun = null;
        rowsEnd = Math.max(rowsEnd, entryRowsEnd);
        return nextIndex++ <= checkpointIndex;
    }
}

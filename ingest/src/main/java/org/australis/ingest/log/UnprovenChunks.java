package org.australis.ingest.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.LogOutline;

/**
 * The chunks of a restored log that follow a change of term, and store no term that could show whether it has replaced their entries. The
 * log must not change while this object is in use.
 */
public final class UnprovenChunks {
    private final ChunkDirectory directory;
    private final List<Chunk> allChunks;
    private final List<Chunk> chunks;
    private final boolean needsCheck;

    UnprovenChunks(ChunkDirectory directory, List<Chunk> allChunks, LogOutline outline) {
        this.directory = directory;
        this.allChunks = allChunks;
        needsCheck = allChunks.stream().anyMatch(UnprovenChunks::lacksStoredTerms) && directory.needsCheck();
        chunks = !needsCheck || outline.termStarts().size() < 2
                ? List.of()
                : allChunks.stream()
                        .filter(chunk -> lacksStoredTerms(chunk)
                                && chunk.getFirstIndex()
                                        > outline.termStarts().get(1).index()
                                && chunk.getEndIndex() > chunk.getFirstIndex()
                                && ReplacedChunks.readEntries(chunk).stream()
                                        .noneMatch(LogEntry.TermStart.class::isInstance))
                        .toList();
    }

    public List<Chunk> getChunks() {
        return chunks;
    }

    /**
     * Returns whether no entry covers a time at which a stream must have one. That is any time between its first and last row if the log
     * has no gap. Otherwise a missing segment without rows may cover it, so only the times of those two rows count.
     *
     * @param rowSpansByStream the committed spans of each stream, from its first row to the end of its last one
     */
    public boolean lacksCommittedSpan(List<List<Span>> rowSpansByStream) {
        Map<StreamSet, SpanSet> coverageByStreams = new HashMap<>();
        long missingRowsEnd = Timestamps.BEGINNING;
        boolean hasGap = false;
        long nextIndex = 1;
        for (Chunk chunk : allChunks) {
            if (chunk.getFirstIndex() > nextIndex) {
                hasGap = true;
                missingRowsEnd = Math.max(missingRowsEnd, chunk.getPriorRowsEnd());
            }
            nextIndex = chunk.getEndIndex();
            List<LogEntry> entries = ReplacedChunks.readEntries(chunk);
            if (entries.size() < nextIndex - chunk.getFirstIndex()) {
                hasGap = true;
                missingRowsEnd = Math.max(missingRowsEnd, chunk.computeRowsEnd());
            }
            for (LogEntry entry : entries) {
                if (entry instanceof LogEntry.Segment segment) {
                    coverageByStreams
                            .computeIfAbsent(segment.streams(), _ -> new SpanSet())
                            .add(segment.from(), segment.to());
                }
            }
        }
        for (int stream = 0; stream < rowSpansByStream.size(); stream++) {
            List<Span> rowSpans = rowSpansByStream.get(stream);
            SpanSet uncovered = new SpanSet();
            rowSpans.forEach(span -> uncovered.add(span.from(), span.to()));
            if (hasGap && !rowSpans.isEmpty()) {
                uncovered.remove(
                        rowSpans.getFirst().from() + 1, rowSpans.getLast().to() - 1);
                uncovered.remove(Timestamps.BEGINNING, missingRowsEnd);
            }
            for (Map.Entry<StreamSet, SpanSet> coverage : coverageByStreams.entrySet()) {
                if (coverage.getKey().get(stream)) {
                    coverage.getValue().toList().forEach(span -> uncovered.remove(span.from(), span.to()));
                }
            }
            if (!uncovered.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** See {@link ChunkDirectory#discardReplacedChunk}. The log must be opened again afterwards. */
    public void discardChunk(Chunk chunk, String evidence) {
        directory.discardReplacedChunk(chunk, evidence);
    }

    /** See {@link ChunkDirectory#discardDisputedEntries}. The log must be opened again afterwards. */
    public void discardDisputedEntries(Chunk chunk, Span indexes, long rowsEnd) {
        directory.discardDisputedEntries(chunk, indexes, rowsEnd);
    }

    /** Records that the check need not be repeated until the next restore. */
    public void markChecked() {
        if (needsCheck) {
            directory.markChecked();
        }
    }

    /** Opening a log derives the terms of its last chunks from the checkpoint. */
    private static boolean lacksStoredTerms(Chunk chunk) {
        return chunk.getVersion() < EntryHeader.FIRST_TERM_VERSION || ReplacedChunks.lacksTerms(chunk);
    }
}

package org.australis.ingest.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.australis.core.AustralisException;
import org.australis.core.time.SpanSet;

/**
 * Finds chunks that store no terms and whose entries a later term has replaced, by two facts about a sound log: the checkpoint covers each
 * of its segments, and no two of them overlap. See journal/bugs/U7-replaced-chunk-without-terms.md.
 */
final class ReplacedChunks {
    /** The end of a span that {@code chunk} covers for one stream. */
    private record Run(long to, Chunk chunk) {}

    private final Map<Integer, NavigableMap<Long, Run>> runsByStream = new HashMap<>();
    private final Set<Chunk> contradictedChunks = new LinkedHashSet<>();

    private ReplacedChunks() {}

    static boolean lacksTerms(Chunk chunk) {
        return chunk.getTerms().priorId() == ChunkTerms.UNKNOWN_ID;
    }

    /** {@code chunks} must agree with the terms of the checkpoint. Of two overlapping ones, both are returned unless terms prove one. */
    static List<Chunk> findChunks(
            List<Chunk> chunks, long checkpointIndex, Predicate<LogEntry.Segment> isInCheckpoint) {
        ReplacedChunks search = new ReplacedChunks();
        List<Chunk> unprovenChunks = new ArrayList<>();
        long nextIndex = checkpointIndex + 1;
        for (Chunk chunk : chunks) {
            if (chunk.getFirstIndex() > nextIndex) {
                // The log ends before this chunk.
                break;
            }
            nextIndex = Math.max(nextIndex, chunk.getEndIndex());
            List<LogEntry> entries = readEntries(chunk);
            if (lacksTerms(chunk) && entries.stream().noneMatch(LogEntry.TermStart.class::isInstance)) {
                unprovenChunks.add(chunk);
            }
            if (entries.stream()
                    .limit(Math.max(0, checkpointIndex + 1 - chunk.getFirstIndex()))
                    .anyMatch(entry -> entry instanceof LogEntry.Segment segment && !isInCheckpoint.test(segment))) {
                search.contradictedChunks.add(chunk);
            }
            search.addChunk(chunk, entries);
        }
        return unprovenChunks.stream()
                .filter(search.contradictedChunks::contains)
                .toList();
    }

    /** Returns no entries if the index is damaged. */
    static List<LogEntry> readEntries(Chunk chunk) {
        boolean wasLoaded = chunk.isLoaded();
        try {
            return chunk.getEntries();
        } catch (AustralisException _) {
            // The chunk has recorded the damage, and is salvaged later.
            return List.of();
        } finally {
            if (!wasLoaded) {
                chunk.unload();
            }
        }
    }

    private void addChunk(Chunk chunk, List<LogEntry> entries) {
        Map<StreamSet, SpanSet> spansByStreams = new HashMap<>();
        for (LogEntry entry : entries) {
            if (entry instanceof LogEntry.Segment segment) {
                spansByStreams
                        .computeIfAbsent(segment.streams(), _ -> new SpanSet())
                        .add(segment.from(), segment.to());
            }
        }
        spansByStreams.forEach((streams, spans) -> spans.toList()
                .forEach(span ->
                        streams.stream().forEach(stream -> addRun(stream, span.from(), new Run(span.to(), chunk)))));
    }

    /** Keeps the runs of a stream disjoint: the new one takes the overlapping parts of earlier ones. */
    private void addRun(int stream, long from, Run run) {
        NavigableMap<Long, Run> runs = runsByStream.computeIfAbsent(stream, _ -> new TreeMap<>());
        for (Map.Entry<Long, Run> other = runs.lowerEntry(run.to());
                other != null && other.getValue().to() > from;
                other = runs.lowerEntry(other.getKey())) {
            contradictedChunks.addAll(List.of(run.chunk(), other.getValue().chunk()));
            runs.remove(other.getKey());
            if (other.getValue().to() > run.to()) {
                runs.put(run.to(), other.getValue());
            }
            if (other.getKey() < from) {
                runs.put(other.getKey(), new Run(from, other.getValue().chunk()));
            }
        }
        runs.put(from, run);
    }
}

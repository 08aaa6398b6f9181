package org.australis.ingest.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.LogGap;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamProgress;

/**
 * The times before {@link EntryLog#getRetainedFrom} whose rows are all in the log. The span of a lost entry is unknown, so a time is intact only
 * if, for each stream that may have rows then, a segment that the log holds covers it.
 */
final class IntactSpans {
    private final PartitionStore store;
    private final EntryLog log;
    private final Scheduler scheduler;

    /** The gaps for which {@link #spans} holds. */
    private List<LogGap> analyzedGaps = List.of();

    private SpanSet spans = new SpanSet();
    private boolean isAnalyzing;

    IntactSpans(PartitionStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
        log = store.getLog();
    }

    /** Returns whether the gaps that follow a chunk are those that have been analyzed, if there are any. A filled one makes more rows intact. */
    boolean isCurrent() {
        List<LogGap> gaps = selectInnerGaps(log.getGaps());
        return gaps.isEmpty() || gaps.equals(selectInnerGaps(analyzedGaps));
    }

    private static List<LogGap> selectInnerGaps(List<LogGap> gaps) {
        return gaps.stream().filter(gap -> gap.firstIndex() > 1).toList();
    }

    /** Starts to read the indexes of all chunks, unless the result is current. */
    void analyzeGaps() {
        if (!isAnalyzing && !isCurrent()) {
            isAnalyzing = true;
            collectCoverage(log.getGaps(), log.getLastIndex() + 1, new HashMap<>());
        }
    }

    /** Returns the first span that ends after {@code time} and whose rows are all in the log. */
    Span findSpan(long time) {
        long retainedFrom = log.getRetainedFrom();
        if (time < retainedFrom && !spans.isEmpty() && isCurrent()) {
            long from = log.getGaps().stream()
                    .filter(gap -> gap.firstIndex() == 1)
                    .mapToLong(LogGap::rowsEnd)
                    .reduce(time, Math::max);
            List<Span> laterSpans = from < retainedFrom ? spans.intersect(from, retainedFrom) : List.of();
            if (!laterSpans.isEmpty()) {
                Span first = laterSpans.getFirst();
                return first.to() == retainedFrom ? new Span(first.from(), Timestamps.END) : first;
            }
        }
        return new Span(retainedFrom, Timestamps.END);
    }

    private void collectCoverage(List<LogGap> gaps, long endIndex, Map<StreamSet, SpanSet> coverageByStreams) {
        long chunkStart = log.findChunkStart(log.findHeldEnd(endIndex) - 1);
        if (chunkStart == 0) {
            spans = computeSpans(coverageByStreams);
            analyzedGaps = gaps;
            isAnalyzing = false;
            return;
        }
        log.readIndex(chunkStart, entries -> {
            for (LogEntry entry : entries) {
                if (entry instanceof LogEntry.Segment segment) {
                    coverageByStreams
                            .computeIfAbsent(segment.streams(), _ -> new SpanSet())
                            .add(segment.from(), segment.to());
                }
            }
            scheduler.execute(() -> collectCoverage(gaps, chunkStart, coverageByStreams));
        });
    }

    private SpanSet computeSpans(Map<StreamSet, SpanSet> coverageByStreams) {
        List<SpanSet> uncoveredByStream = new ArrayList<>();
        for (StreamProgress stream : store.getCommitted().getStreams()) {
            SpanSet uncovered = new SpanSet();
            stream.getCoverage()
                    .intersect(stream.getFirstRowTime(), stream.getRowsEnd())
                    .forEach(span -> uncovered.add(span.from(), span.to()));
            uncoveredByStream.add(uncovered);
        }
        coverageByStreams.forEach((streams, coverage) -> {
            for (Span span : coverage.toList()) {
                // An uncommitted segment can belong to an uncommitted stream.
                streams.stream()
                        .filter(index -> index < uncoveredByStream.size())
                        .forEach(index -> uncoveredByStream.get(index).remove(span.from(), span.to()));
            }
        });
        SpanSet intact = new SpanSet();
        intact.add(Timestamps.BEGINNING, Timestamps.END);
        uncoveredByStream.forEach(
                uncovered -> uncovered.toList().forEach(span -> intact.remove(span.from(), span.to())));
        return intact;
    }
}

package org.australis.ingest.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.australis.core.time.Span;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;

/** One span of several streams. */
public record StreamSpan(StreamSet streams, long from, long to) {
    /** Groups the spans that {@code spanFinder} returns for each stream index by span. */
    public static List<StreamSpan> collect(StreamSet streams, IntFunction<List<Span>> spanFinder) {
        return collectRuns(streams, stream -> stream + 1, spanFinder);
    }

    /** The spans of a stream apply to all streams from it to its result of {@code runEndFinder}. */
    static List<StreamSpan> collectRuns(
            StreamSet streams, IntUnaryOperator runEndFinder, IntFunction<List<Span>> spanFinder) {
        int runEnd = 0;
        Map<Span, StreamSet> streamsBySpan = new LinkedHashMap<>();
        Span lastSpan = null;
        StreamSet lastStreams = null;
        for (int stream = streams.nextSetBit(0); stream >= 0; stream = streams.nextSetBit(runEnd)) {
            runEnd = runEndFinder.applyAsInt(stream);
            for (Span span : spanFinder.apply(stream)) {
                // Usually all streams have the same span.
                if (lastStreams == null
                        || lastSpan == null
                        || span.from() != lastSpan.from()
                        || span.to() != lastSpan.to()) {
                    lastSpan = span;
                    lastStreams = streamsBySpan.computeIfAbsent(span, _ -> new StreamSet());
                }
                lastStreams.set(stream, runEnd);
            }
        }
        List<StreamSpan> result = new ArrayList<>();
        streamsBySpan.forEach((span, spanStreams) -> result.add(new StreamSpan(spanStreams, span.from(), span.to())));
        return result;
    }

    public boolean containsStreams(StreamSet otherStreams) {
        StreamSet remainder = otherStreams.createCopy();
        remainder.andNot(streams);
        return remainder.isEmpty();
    }

    public boolean equalsExtentOf(LogEntry.Segment segment) {
        return from == segment.from() && to == segment.to() && streams.equals(segment.streams());
    }
}

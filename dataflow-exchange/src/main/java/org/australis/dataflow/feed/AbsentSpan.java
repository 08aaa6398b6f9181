package org.australis.dataflow.feed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import org.australis.core.time.Timestamps;

/**
 * A maximal span of event time for which a lane has not read some streams of one scan.
 *
 * @param streamEdges the first and the end index of each range of those streams in their table, ascending
 * @param to {@code Timestamps.END} until the streams have returned
 * @param lookback how long after its event time that input affects the query's output
 */
public record AbsentSpan(int scan, IntList streamEdges, long from, long to, long lookback) {
    public static AbsentSpan create(int scan, BitSet streams, long from, long to, long lookback) {
        IntList edges = new IntArrayList(2);
        for (int start = streams.nextSetBit(0);
                start >= 0;
                start = streams.nextSetBit(edges.getInt(edges.size() - 1))) {
            edges.add(start);
            edges.add(streams.nextClearBit(start));
        }
        return new AbsentSpan(scan, edges, from, to, lookback);
    }

    public BitSet decodeStreams() {
        BitSet streams = new BitSet();
        for (int index = streamEdges.size() - 2; index >= 0; index -= 2) {
            streams.set(streamEdges.getInt(index), streamEdges.getInt(index + 1));
        }
        return streams;
    }

    /** Returns whether {@code others} contain all of this span that affects the result times {@code [resultFrom, resultTo)}. */
    boolean isCoveredBy(List<AbsentSpan> others, long resultFrom, long resultTo) {
        long start = Math.max(from, Timestamps.subtract(resultFrom, lookback));
        long end = Math.min(to, resultTo);
        if (start >= end) {
            return true;
        }
        BitSet uncovered = decodeStreams();
        for (AbsentSpan other : others) {
            if (other.scan == scan && other.from <= start && other.to >= end) {
                for (int index = 0; index < other.streamEdges.size(); index += 2) {
                    uncovered.clear(other.streamEdges.getInt(index), other.streamEdges.getInt(index + 1));
                }
            }
        }
        return uncovered.isEmpty();
    }
}

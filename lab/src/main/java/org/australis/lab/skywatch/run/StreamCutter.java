package org.australis.lab.skywatch.run;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.traffic.TrafficSchemas;

/** Cuts the detections of one site into segments of single streams. Each stream has a boundary every 100 ms, at a random phase. */
final class StreamCutter {
    static final long PERIOD = 100 * Timestamps.MILLISECOND;

    private static final int STREAM_COLUMN = TrafficSchemas.DETECTIONS.indexOf("stream_id");

    /** {@code beam} is the index of the stream within its site. */
    record Segment(int beam, long from, long to, Batch rows) {}

    private final int firstStream;
    private final long[] boundaries;
    private final long[] nextBoundaries;
    private Batch unsentRows = Batch.EMPTY;

    /** All streams have been sent up to {@code start}. */
    StreamCutter(long seed, int site, int beamCount, long start) {
        firstStream = site * beamCount;
        boundaries = new long[beamCount];
        Arrays.fill(boundaries, start);
        nextBoundaries = new SplittableRandom(31 * seed + site)
                .longs(beamCount, 1, PERIOD / Timestamps.MICROSECOND + 1)
                .map(phaseMicros -> start + phaseMicros * Timestamps.MICROSECOND)
                .toArray();
    }

    /** Adds the site's rows up to {@code time}, at most one period after the previous call's, and returns the segments that end by then. */
    List<Segment> cutSegments(Batch newRows, long time) {
        Batch rows = Batch.concatenate(List.of(unsentRows, newRows));
        IntArrayList[] rowsByBeam = new IntArrayList[boundaries.length];
        Arrays.setAll(rowsByBeam, _ -> new IntArrayList(0));
        IntArrayList laterRows = new IntArrayList();
        for (int row = 0; row < rows.rowCount(); row++) {
            int beam = rows.getInts(STREAM_COLUMN)[row] - firstStream;
            boolean isDue = nextBoundaries[beam] <= time && rows.times()[row] < nextBoundaries[beam];
            (isDue ? rowsByBeam[beam] : laterRows).add(row);
        }
        unsentRows = gatherRows(rows, laterRows);
        List<Segment> segments = new ArrayList<>();
        for (int beam = 0; beam < boundaries.length; beam++) {
            if (nextBoundaries[beam] <= time && boundaries[beam] < nextBoundaries[beam]) {
                segments.add(
                        new Segment(beam, boundaries[beam], nextBoundaries[beam], gatherRows(rows, rowsByBeam[beam])));
                boundaries[beam] = nextBoundaries[beam];
                nextBoundaries[beam] += PERIOD;
            }
        }
        return segments;
    }

    /** Returns the segments that take every stream to {@code time}, which must be that of the last {@link #cutSegments}. */
    List<Segment> cutLastSegments(long time) {
        Arrays.fill(nextBoundaries, time);
        return cutSegments(Batch.EMPTY, time);
    }

    private static Batch gatherRows(Batch rows, IntArrayList indexes) {
        return indexes.isEmpty() ? Batch.EMPTY : rows.gather(indexes.elements(), indexes.size());
    }
}

package org.australis.dpc;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.Segment;

/** The output of one step of a lane: the rows of {@code [from, to)}, and the input that they lack. */
public record Bucket(long from, long to, Batch rows, List<MissingInput> missing) {
    /** Encodes the rows as one segment for each partition of the consuming stage. */
    public List<Segment> toSegments(List<Integer> keyColumns, int partitionCount) {
        List<Segment> segments = new ArrayList<>(partitionCount);
        for (Batch partitionRows : RowHash.partition(rows, keyColumns, partitionCount)) {
            segments.add(Segment.create(from, to, partitionRows, missing));
        }
        return segments;
    }
}

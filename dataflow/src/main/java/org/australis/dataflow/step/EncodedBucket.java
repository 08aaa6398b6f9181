package org.australis.dataflow.step;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.dataflow.feed.Segment;

/**
 * A bucket as one segment for each partition of the consuming stage.
 *
 * @param digests the digest of each segment's rows if the bucket is tentative but complete; otherwise empty
 */
public record EncodedBucket(Bucket bucket, List<Segment> segments, long[] digests) {

    public static EncodedBucket encode(Bucket bucket, FragmentProgram program) {
        List<Batch> partitions = RowHash.partition(bucket.rows(), program.outputKeys(), program.outputCount());
        List<Segment> segments = new ArrayList<>(partitions.size());
        long[] digests = new long[bucket.isStable() || !bucket.isComplete() ? 0 : partitions.size()];
        for (Batch rows : partitions) {
            segments.add(Segment.create(bucket.from(), bucket.to(), rows, bucket.label()));
        }
        Arrays.setAll(digests, index -> RowHash.computeDigest(partitions.get(index)));
        for (int index = 0; index < digests.length; index++) {
            segments.get(index).recordDigest(digests[index]);
        }
        return new EncodedBucket(bucket, segments, digests);
    }

    /** Returns the size of the rows and of their encodings. */
    public long estimateBytes() {
        long byteCount = bucket.rows().estimateBytes();
        for (Segment segment : segments) {
            byteCount += segment.estimateBytes();
        }
        return byteCount;
    }
}

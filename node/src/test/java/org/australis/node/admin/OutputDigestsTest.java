package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Span;
import org.junit.jupiter.api.Test;

class OutputDigestsTest {
    @Test
    void fewRowsAreComparedByTheirExactTimes() {
        assertThat(computeDigests(-5, 3, 3, 9)
                        .findDifferingSpans(computeDigests(-6, 3, 9))
                        .toList())
                .containsExactly(new Span(-6, -4), new Span(3, 4));
    }

    @Test
    void digestsWithDifferentBucketDurationsDifferOnlyAtTheExtraRow() {
        long end = OutputDigests.MAX_BUCKET_COUNT;
        OutputDigests shorterBuckets = computeDigests(LongStream.range(0, end).toArray());
        OutputDigests longerBuckets = computeDigests(LongStream.range(-1, end).toArray());

        assertThat(shorterBuckets.findDifferingSpans(longerBuckets).toList()).containsExactly(new Span(-2, 0));
        assertThat(longerBuckets.findDifferingSpans(shorterBuckets).toList()).containsExactly(new Span(-2, 0));
    }

    @Test
    void digestsDoNotDependOnTheDivisionIntoSteps() {
        long[] times = LongStream.range(-5_000, 5_000).map(index -> 7 * index).toArray();
        OutputDigests steps = computeDigests(LongStream.of(times).limit(10).toArray());
        steps.addAll(computeDigests(LongStream.of(times).skip(10).limit(9_000).toArray()));
        steps.addAll(computeDigests(LongStream.of(times).skip(9_010).toArray()));

        assertThat(steps.findDifferingSpans(computeDigests(times)).toList()).isEmpty();
        assertThat(steps.computeSum()).isEqualTo(RowHash.computeDigest(createRows(times)));
    }

    private static OutputDigests computeDigests(long... times) {
        OutputDigests digests = new OutputDigests();
        digests.addRows(createRows(times));
        return digests;
    }

    private static Batch createRows(long[] times) {
        return new Batch(times.length, times, new Column[0]);
    }
}

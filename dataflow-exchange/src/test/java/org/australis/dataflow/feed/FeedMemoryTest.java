package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.HeapPressure;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class FeedMemoryTest {
    private static final List<MissingInput> MISSING =
            List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", List.of("1"), "", 0));

    private final Feed feed =
            new Feed(new SimulatedWorld(1).addProcess("node", "r01").start().storage(), "feed", 0);

    /** Takes 8 bytes per row in any encoding. */
    private static Segment createRandomSegment(long time, int rowCount) {
        long[] times = LongStream.generate(() -> time).limit(rowCount).toArray();
        Column values =
                new Column.Longs(LongStream.range(0, rowCount).map(RowHash::mix).toArray(), null);
        return Segment.create(time, time + 1, new Batch(rowCount, times, new Column[] {values}), List.of());
    }

    /** Takes 1.6 MB when it is decoded, and a few bytes otherwise. */
    private static Segment createConstantSegment(long time, List<MissingInput> missing) {
        long[] times = LongStream.generate(() -> time).limit(100_000).toArray();
        Column values = new Column.Longs(new long[times.length], null);
        return Segment.create(time, time + 1, new Batch(times.length, times, new Column[] {values}), missing);
    }

    private WeakReference<Payload> readPayload(long time) {
        return new WeakReference<>(feed.read(time, time + 1).getFirst().payload());
    }

    @Test
    void idleFeedDoesNotRetainTheBlockThatWasReadLast() {
        feed.accept(createRandomSegment(0, 12_000));
        feed.accept(createRandomSegment(1, 1));
        WeakReference<Payload> payload = readPayload(0);

        HeapPressure.clearSoftReferences();

        assertThat(payload.get()).isNull();
        assertThat(feed.read(0, 1).getFirst().decodeRows().rowCount()).isEqualTo(12_000);
    }

    @Test
    void idleFeedDoesNotRetainALargeNewestSegment() {
        feed.accept(createRandomSegment(0, 100_000));
        WeakReference<Payload> payload = readPayload(0);

        HeapPressure.clearSoftReferences();

        assertThat(payload.get()).isNull();
        assertThat(feed.read(0, 1).getFirst().decodeRows().rowCount()).isEqualTo(100_000);
    }

    @Test
    void stepOfAWellCompressedBlockEndsAtItsDecodedSize() {
        LongStream.range(0, 50).forEach(time -> feed.accept(createConstantSegment(time, List.of())));

        assertThat(feed.findStepEnd(0, 50, 4096)).isEqualTo(50);
        assertThat(feed.findDecodingStepEnd(0, 50, 4096)).isEqualTo(3);
    }

    @Test
    void spilledTentativeSegmentsAreNotMergedBeyondADecodingStep() {
        LongStream.range(0, 700).forEach(time -> feed.accept(createConstantSegment(time, MISSING)));

        assertThat(feed.read(0, Timestamps.END))
                .allSatisfy(segment -> assertThat(segment.getRowCount()).isLessThanOrEqualTo(200_000));
    }
}

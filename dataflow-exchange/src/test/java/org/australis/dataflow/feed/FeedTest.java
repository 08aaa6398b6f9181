package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.RowHash;
import org.australis.core.io.Storage;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class FeedTest {
    private static final Schema SCHEMA =
            Schema.of(new Field("value", DataType.DOUBLE), new Field("padding", DataType.BIGINT));

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.addProcess("node", "r01");
    private final Storage storage = process.start().storage();

    private static Label describeAbsentSites(int siteCount) {
        return new Label(
                List.of(new MissingInput(
                        MissingInput.Cause.ABSENT,
                        "t",
                        "r01",
                        IntStream.range(0, siteCount).mapToObj(String::valueOf).toList(),
                        "",
                        0)),
                List.of(new AbsentSpan(0, IntList.of(0, siteCount), 0, Timestamps.END, 0)),
                0);
    }

    /** Has 100 rows per timestamp whose values identify the number of absent sites; none is absent from a stable one. */
    private static Segment createSegment(long from, long to, int absentSiteCount) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, 1);
        for (long row = from * 100; row < to * 100; row++) {
            builder.getColumn(0).appendDouble(absentSiteCount);
            // No encoding makes these 8 bytes smaller.
            builder.getColumn(1).appendLong(RowHash.mix(row));
            builder.endRow(row / 100);
        }
        return Segment.create(
                from, to, builder.build(), absentSiteCount == 0 ? Label.STABLE : describeAbsentSites(absentSiteCount));
    }

    @Test
    void largeSegmentsAmongSmallOnesSurviveTrimsAndRecovery() {
        SplittableRandom random = new SplittableRandom(3);
        Feed feed = new Feed(storage, "feed", 0);
        for (int step = 0; step < 40; step++) {
            long from = feed.getStableFrontier();
            boolean isLarge = random.nextInt(4) == 0;
            long to = from + (isLarge ? 6000 : 3);
            Segment segment = createSegment(from, to, 0);
            assertThat(segment.isLarge()).isEqualTo(isLarge);
            feed.accept(segment);
            long start = feed.getRetainedFrom();
            if (random.nextInt(4) == 0) {
                world.runUntil(feed.sync()::isDone, Timestamps.SECOND);
                feed.close();
                feed = new Feed(storage, "feed", start);
            }

            assertThat(feed.read(start, to).stream()
                            .mapToLong(part -> part.decodeRows().rowCount())
                            .sum())
                    .isEqualTo(100 * (to - start));
            if (random.nextBoolean()) {
                feed.trim(to - random.nextInt(5));
            }
        }
    }

    @Test
    void keepsTheBestVersionOfEachTimestampWhateverTheEdgesAndOrder() {
        SplittableRandom random = new SplittableRandom(5);
        Feed feed = new Feed(storage, "feed", 0);
        int[] expected = new int[1000];
        Arrays.fill(expected, Integer.MAX_VALUE);
        for (int step = 0; step < 1500; step++) {
            int from = random.nextInt(980);
            int to = from + 1 + random.nextInt(20);
            int absentSiteCount = random.nextInt(4);
            SpanSet changed = new SpanSet();
            feed.accept(createSegment(from, to, absentSiteCount)).forEach(span -> changed.add(span.from(), span.to()));
            for (int time = from; time < to; time++) {
                assertThat(changed.contains(time, time + 1)).isEqualTo(absentSiteCount < expected[time]);
                expected[time] = Math.min(expected[time], absentSiteCount);
            }
            int probe = random.nextInt(expected.length);
            Batch rows = Batch.concatenate(feed.read(probe, probe + 1).stream()
                    .map(Segment::decodeRows)
                    .toList());
            assertThat(rows.rowCount()).isEqualTo(expected[probe] == Integer.MAX_VALUE ? 0 : 100);
            if (!rows.isEmpty()) {
                assertThat(rows.getDoubles(0)[0]).isEqualTo(expected[probe]);
            }
            assertThat(feed.getStableFrontier())
                    .isEqualTo(IntStream.range(0, expected.length)
                            .filter(time -> expected[time] != 0)
                            .findFirst()
                            .orElse(expected.length));
        }
        feed.accept(createSegment(0, 1000, 0));
        assertThat(Batch.concatenate(feed.read(0, 1000).stream()
                                .map(Segment::decodeRows)
                                .toList())
                        .rowCount())
                .isEqualTo(100_000);
        assertThat(storage.list("feed/tentative")).isEmpty();
    }

    @Test
    void onlyAStrictSupersetOfTheInputReplacesASegment() {
        Feed feed = new Feed(storage, "feed", 0);
        feed.accept(createSegment(0, 2, 2));

        assertThat(feed.accept(Segment.create(0, 2, Batch.EMPTY, describeAbsentSites(2))))
                .isEmpty();
        assertThat(feed.accept(createSegment(0, 2, 3))).isEmpty();
        assertThat(feed.accept(createSegment(0, 2, 1))).containsExactly(new Span(0, 2));
    }

    @Test
    void quotaEvictsTheEndOfASpoolAndAFetchRestoresIt() {
        Feed feed = new Feed(storage, "feed", 0);
        for (int time = 0; time < 10_000; time += 10) {
            feed.accept(createSegment(time, time + 10, 0));
            feed.applyQuota(1 << 20);
        }
        assertThat(process.getDisk().listFiles().stream()
                        .mapToLong(path -> storage.open(path).size())
                        .sum())
                .isBetween(15L << 16, 17L << 16);
        assertThat(feed.hasSpaceForBacklog()).isFalse();
        assertThat(feed.findGaps(0, 10_000)).containsExactly(new Span(feed.getStableFrontier(), 10_000));

        long rowCount = 0;
        for (long cursor = 0; cursor < 10_000; cursor += 10) {
            if (feed.hasSpaceForBacklog() && feed.getStableFrontier() < 10_000) {
                feed.accept(
                        createSegment(feed.getStableFrontier(), Math.min(10_000, feed.getStableFrontier() + 100), 0));
            }
            rowCount += feed.read(cursor, cursor + 10).stream()
                    .mapToInt(segment -> segment.decodeRows().rowCount())
                    .sum();
            feed.trim(cursor + 10);
        }
        assertThat(rowCount).isEqualTo(1_000_000);
        assertThat(feed.getStableFrontier()).isEqualTo(10_000);
    }

    @Test
    void smallTentativeSegmentsAreMergedAsTheySpill() {
        Feed feed = new Feed(storage, "feed", 0);
        for (int time = 0; time < 12_000; time++) {
            feed.accept(createSegment(time, time + 1, time < 5000 ? 1 : 2));
        }
        List<Segment> segments = feed.read(0, 12_000);
        assertThat(segments).hasSizeLessThan(400);
        assertThat(segments.stream()
                        .mapToInt(segment -> segment.decodeRows().rowCount())
                        .sum())
                .isEqualTo(1_200_000);
        assertThat(segments)
                .allMatch(segment -> segment.getLabel().equals(describeAbsentSites(segment.to() <= 5000 ? 1 : 2)))
                .anyMatch(segment -> segment.from() == 5000);
    }

    @Test
    void skippingKeepsTheFilesThatAnEarlierCheckpointNeeds() {
        Feed feed = new Feed(storage, "feed", 0);
        feed.accept(createSegment(0, 10, 0));
        feed.skipTo(50);
        feed.accept(createSegment(50, 60, 0));
        world.await(feed.sync(), Timestamps.SECOND);
        feed.trim(0);
        assertThat(feed.getStableFrontier()).isEqualTo(60);
        process.powerOff();
        assertThat(new Feed(process.start().storage(), "feed", 0).getStableFrontier())
                .isEqualTo(10);
    }

    @Test
    void acceptedSegmentStaysReadableAfterItsSpillFileIsDeleted() {
        Feed feed = new Feed(storage, "feed", 0);
        Segment first = createSegment(0, 100, 1);
        feed.accept(first);
        feed.accept(createSegment(100, 500, 1));
        feed.accept(createSegment(0, 500, 0));
        assertThat(first.decodeRows().rowCount()).isEqualTo(10_000);
    }

    @Test
    void syncedSegmentsSurvivePowerLossAndTrimmingFreesFiles() {
        Feed feed = new Feed(storage, "feed", 0);
        for (int time = 0; time < 30_000; time += 100) {
            feed.accept(createSegment(time, time + 100, 0));
        }
        world.await(feed.sync(), Timestamps.SECOND);
        feed.accept(createSegment(30_000, 30_100, 0));
        process.powerOff();
        Feed recovered = new Feed(process.start().storage(), "feed", 50);
        assertThat(recovered.getStableFrontier()).isEqualTo(30_000);
        assertThat(recovered.read(50, 30_000).stream()
                        .mapToInt(segment -> segment.decodeRows().rowCount())
                        .sum())
                .isEqualTo(29_950 * 100);
        recovered.trim(30_000);
        assertThat(process.getDisk().listFiles()).isEmpty();
    }
}

package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.dataflow.input.InputCluster.createSegment;
import static org.australis.dataflow.input.InputCluster.createSet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.core.io.Capacities;
import org.australis.core.selection.ColumnRange;
import org.australis.core.selection.RangeFilter;
import org.australis.core.selection.Selection;
import org.australis.dataflow.input.InputCluster.Row;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Members get offers that are cut at random and may have wrong rows, and commit the true rows at their own pace, while links fail
 * and the buffer overflows. Committed reads, and tentative reads that are later vouched, must return exactly the true rows.
 */
class RandomInputTest {
    private static final int MANY_STREAM_COUNT = 48;

    /** Reads from time 0 on, and compares the rows whose values are at least {@code minValue}. */
    private final class CheckedReader {
        private final long minValue = random.nextInt(10);
        private final ScanReader reader = cluster.openReader(selectValuesFrom(minValue), random.nextInt(4) == 0);
        private final Map<StreamSpan, InputRows> tentativeReads = new LinkedHashMap<>();
        private CompletableFuture<InputRows> stableRead;
        private long cursor;

        void advanceCursor() {
            if (stableRead != null && stableRead.isDone()) {
                assertTrueRows(
                        new StreamSpan(
                                reader.getStreams(), cursor, stableRead.join().to()),
                        stableRead.join());
                cursor = stableRead.join().to();
                stableRead = null;
            }
            if (stableRead == null && reader.getStableFrontier() > cursor) {
                stableRead = reader.read(
                        cursor,
                        reader.getStableFrontier(),
                        reader.getStreams(),
                        true,
                        random.nextBoolean(),
                        random.nextInt(1, 100));
            }
        }

        void readTentativeRows() {
            long from = cursor + drawDuration(0, 30);
            InputCoverage coverage = reader.findCoverage(from, from + drawDuration(1, 20));
            InputRows rows = reader.read(
                            from, coverage.to(), coverage.buffered(), false, false, timeUnit == 1 ? 1000 : 100_000)
                    .resultNow();
            assertThat(rows.to()).isEqualTo(coverage.to());
            assertThat(InputCluster.listRows(rows))
                    .allMatch(row -> coverage.buffered().get(row.stream()))
                    .map(row -> List.of(row.time(), row.stream()))
                    .doesNotHaveDuplicates();
            tentativeReads.put(new StreamSpan(coverage.buffered(), from, rows.to()), rows);
        }

        void checkVouchedReads() {
            tentativeReads.forEach((span, rows) -> {
                if (rows.provenance().vouchesFor(span.to())) {
                    assertTrueRows(span, rows);
                }
            });
        }

        private void assertTrueRows(StreamSpan span, InputRows rows) {
            assertThat(InputCluster.listRows(rows))
                    .filteredOn(row -> row.value() >= minValue)
                    .containsExactlyInAnyOrderElementsOf(createRows(span, 0).stream()
                            .filter(row -> row.value() >= minValue)
                            .toList());
        }
    }

    private final List<EncodedEntry> trueLog = new ArrayList<>();
    private final List<CheckedReader> readers = new ArrayList<>();
    private SplittableRandom random;
    private InputCluster cluster;
    private boolean hasStreamColumn;
    private int streamCount = 4;
    private long endTime = 300;
    private long[] loggedFrontiers;

    /** The distance between the rows of a stream, and the unit of the lengths of segments and reads. */
    private long timeUnit = 1;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("input.seeds", 24));
    }

    static Selection selectValuesFrom(long minValue) {
        return new Selection(
                null,
                List.of(0, 1, 2),
                RangeFilter.fromRange(ColumnRange.createInterval(InputCluster.VALUE_COLUMN, minValue, Long.MAX_VALUE)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void committedAndVouchedReadsReturnTheTrueRows(long seed) {
        runSeed(seed);
    }

    /** The members round these boundaries to their grid. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsOfStreamsWithBoundariesOfTheirOwnReturnTheTrueRows(long seed) {
        streamCount = MANY_STREAM_COUNT;
        timeUnit = 23 * MILLISECOND;
        endTime = 60 * timeUnit;
        runSeed(seed);
    }

    private void runSeed(long seed) {
        loggedFrontiers = new long[streamCount];
        random = new SplittableRandom(seed);
        hasStreamColumn = seed % 4 != 0;
        Capacities capacities = new Capacities(
                random.nextInt(1, 200), 2048 << random.nextInt(6), 1024, 2048, 1024, 32L << 10 << random.nextInt(8));
        cluster = new InputCluster(
                seed,
                capacities,
                Stream.concat(
                                Collections.nCopies(streamCount - 1, "home").stream(),
                                Stream.of(random.nextBoolean() ? "home" : "other"))
                        .toList(),
                hasStreamColumn);

        while (Arrays.stream(loggedFrontiers).anyMatch(frontier -> frontier < endTime)) {
            for (int count = streamCount / 4; count > 0; count--) {
                runRandomAction();
            }
            runReaders();
        }
        cluster.world.getNetwork().heal();
        cluster.members.forEach(member -> replicateLog(member, trueLog.size()));
        cluster.members.forEach(InputCluster.Member::commitLog);
        readers.add(new CheckedReader());
        for (int round = 0; round < 5000 && readers.stream().anyMatch(reader -> reader.cursor < endTime); round++) {
            runReaders();
        }

        assertThat(readers).allMatch(reader -> reader.cursor == endTime);
        readers.forEach(CheckedReader::checkVouchedReads);
    }

    private void runReaders() {
        cluster.world.getProcess("reader").getDisk().setCongested(random.nextInt(4) == 0);
        cluster.world.runFor(random.nextInt(100) * MILLISECOND);
        readers.forEach(CheckedReader::advanceCursor);
        readers.forEach(CheckedReader::readTentativeRows);
    }

    private void runRandomAction() {
        int memberIndex = random.nextInt(cluster.members.size());
        InputCluster.Member member = cluster.members.get(memberIndex);
        int percentile = random.nextInt(100);
        if (percentile < 30) {
            extendTrueLog();
        } else if (percentile < 60) {
            long from = Math.max(0, loggedFrontiers[0] + drawDuration(-10, 10));
            StreamSpan span = new StreamSpan(
                    drawStreams(random.nextInt(streamCount), _ -> true), from, from + drawDuration(1, 15));
            member.offerSegment(createSegment(
                    span.streams(),
                    span.from(),
                    span.to(),
                    createRows(span, random.nextInt(15 * streamCount / 4) == 0 ? 1 : 0)));
        } else if (percentile < 80) {
            replicateLog(member, random.nextInt(20));
        } else if (percentile < 94) {
            member.commitLog();
        } else if (percentile < 95) {
            cluster.world.getNetwork().isolate(InputCluster.MEMBER_NAMES.get(memberIndex));
        } else if (percentile < 97) {
            cluster.world.getNetwork().heal();
        } else if (readers.size() < 3) {
            readers.add(new CheckedReader());
        } else {
            CheckedReader removed = readers.remove(random.nextInt(readers.size()));
            removed.checkVouchedReads();
            removed.reader.close();
        }
    }

    private void extendTrueLog() {
        int stream = IntStream.range(0, streamCount)
                .boxed()
                .min(Comparator.comparingLong(index -> loggedFrontiers[index]))
                .orElseThrow();
        long from = loggedFrontiers[stream];
        if (from == endTime) {
            return;
        }
        StreamSpan span = new StreamSpan(
                drawStreams(stream, index -> timeUnit == 1 && loggedFrontiers[index] == from),
                from,
                Math.min(endTime, from + drawDuration(1, 10)));
        trueLog.add(createSegment(span.streams(), from, span.to(), createRows(span, 0)));
        span.streams().stream().forEach(index -> loggedFrontiers[index] = span.to());
    }

    private void replicateLog(InputCluster.Member member, int maxEntryCount) {
        // The first entry creates the streams.
        trueLog.stream()
                .skip(member.store.getLog().getLastIndex() - 1)
                .limit(maxEntryCount)
                .forEach(entry -> {
                    if (random.nextInt(5) == 0) {
                        member.store.append(entry, null, PartitionView.NO_ORIGIN);
                    } else {
                        member.appendLiveSegment(entry);
                    }
                });
    }

    private StreamSet drawStreams(int requiredStream, IntPredicate isEligible) {
        return createSet(IntStream.range(0, streamCount)
                .filter(index ->
                        index == requiredStream || (hasStreamColumn && isEligible.test(index) && random.nextInt(4) > 0))
                .toArray());
    }

    private long drawDuration(int minUnitCount, int maxUnitCount) {
        return random.nextInt(minUnitCount, maxUnitCount) * timeUnit + (timeUnit > 1 ? random.nextLong(timeUnit) : 0);
    }

    /** Returns one row per stream and time unit. A {@code valueOffset} of 0 gives the true rows. */
    private List<Row> createRows(StreamSpan span, long valueOffset) {
        return span.streams().stream()
                .boxed()
                .flatMap(stream -> LongStream.range(
                                Math.ceilDiv(span.from(), timeUnit), Math.ceilDiv(span.to(), timeUnit))
                        .mapToObj(index -> new Row(index * timeUnit, stream, (7 * index + stream) % 13 + valueOffset)))
                .toList();
    }
}

package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.australis.connectors.ingest.BoundaryOptions;
import org.australis.connectors.ingest.ChunkFilter;
import org.australis.connectors.ingest.DisorderFilter;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.MessageConverter;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.batch.Batch;
import org.australis.core.schema.ClockSkew;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarts a partition from its checkpoints, with other fetch sizes each time. */
class PartitionReaderTest {
    private static final TableDefinition TABLE = ((Statement.CreateTable)
                    StatementParser.parseScript("CREATE TABLE t (ts TIMESTAMP(3), n INT) WITH (marker = '#end')")
                            .getFirst())
            .definition();
    private static final InputLayout LAYOUT = InputLayout.fromOptions(TABLE, Map.of());
    private static final int RECORD_COUNT = 300;

    private static final long BACKLOG_OFFSET_STEP = PartitionReader.MAX_UNBOUNDED_OFFSET_COUNT / 10;

    private boolean defersRows;

    /** The row numbers that a run has accepted, with their times, and the checkpoint of its last acknowledgement. */
    private record Run(Map<Integer, Long> timesByRow, PartitionCheckpoint checkpoint) {}

    /** Two producers deliver the seconds 100 to 199 one after the other, and live rows follow. */
    @Test
    void aLongBacklogAdvancesTheBoundaryOnlyToTheEarliestLaterRow() {
        int[] seconds = IntStream.concat(IntStream.range(100, 200), IntStream.range(100, 300))
                .toArray();
        List<Long> boundaries = readBacklog(seconds, PartitionLosses.NONE);
        assertThat(boundaries).hasSameSizeAs(seconds);
        assertThat(boundaries.subList(20, 100)).containsOnly(100L);
        assertThat(boundaries.subList(100, 299))
                .containsExactlyElementsOf(LongStream.range(100, 299).boxed().toList());
    }

    @Test
    void aLongBacklogAdvancesNoBoundaryBeforeALoss() {
        List<Long> boundaries = readBacklog(
                IntStream.range(100, 300).toArray(), new PartitionLosses(List.of(50 * BACKLOG_OFFSET_STEP), 0, 0));
        assertThat(boundaries.subList(0, 50)).allMatch(boundary -> boundary < 0);
        assertThat(boundaries.get(60)).isEqualTo(160);
    }

    /** Each record from index 5 on arrives after a suspended boundary at second 500. The reader holds the rows of 100,000 offsets, and scans the rest. */
    @ParameterizedTest
    @CsvSource({"4, 100, 0", "5, 100, 1", "30, 100, 1", "30, 500, 0", "30, 9, 0"})
    void aRowThatOnlyTheSuspensionAcceptsShowsABacklog(int rowIndex, long rowSecond, int expectedCount) {
        PartitionCursor cursor = createDeferringCursor(PartitionCheckpoint.createAt(0));
        cursor.advanceBoundary(10 * Timestamps.SECOND, "an earlier run");
        Queue<PartitionReader.PendingChunk> chunks = new ArrayDeque<>();
        AtomicInteger backlogCount = new AtomicInteger();
        PartitionReader reader = createReader(cursor, chunks, _ -> backlogCount.incrementAndGet());
        reader.addSuspendedBoundary(5 * BACKLOG_OFFSET_STEP, 500 * Timestamps.SECOND);
        for (int index = 0; index < 40; index++) {
            reader.beginScanIfNeeded();
            assertThat(reader.awaitsClockBoundary()).isFalse();
            long offset = index * BACKLOG_OFFSET_STEP;
            String value = "{\"ts\":\"" + Instant.ofEpochSecond(index == rowIndex ? rowSecond : 600) + "\"}";
            assertThat(reader.submitFetch(List.of(createRecord(offset, 0, value, 0)), offset + BACKLOG_OFFSET_STEP))
                    .isEmpty();
            while (!chunks.isEmpty()) {
                Batch _ = chunks.remove().takeRows(_ -> {});
            }
        }
        assertThat(backlogCount).hasValue(expectedCount);
    }

    /** One fetch has the records from before and after a suspended boundary at second 500, and only the row at offset 6 is its backlog. */
    @Test
    void aSuspensionIsCheckedOnlyOnceItsRecordsAreFetchedAndConverted() {
        Queue<PartitionReader.PendingChunk> chunks = new ArrayDeque<>();
        List<Long> backlogTimes = new CopyOnWriteArrayList<>();
        PartitionReader reader =
                createReader(createDeferringCursor(PartitionCheckpoint.createAt(0)), chunks, backlogTimes::add);
        assertThat(reader.hasCheckedSuspendedRows(8)).isTrue();
        reader.addSuspendedBoundary(5, 500 * Timestamps.SECOND);
        reader.addSuspendedBoundary(8, 501 * Timestamps.SECOND);
        assertThat(reader.hasCheckedSuspendedRows(8)).isFalse();

        List<ConsumerRecord<byte[], byte[]>> records = LongStream.range(0, 7)
                .mapToObj(offset -> createRecord(
                        offset, 0, "{\"ts\":\"" + Instant.ofEpochSecond(offset == 5 ? 500 : 100 + offset) + "\"}", 0))
                .toList();
        assertThat(reader.submitFetch(records, 7)).isEmpty();
        assertThat(chunks.remove().takeRows(_ -> {}).rowCount()).isEqualTo(7);

        assertThat(backlogTimes).containsExactly(106 * Timestamps.SECOND);
        assertThat(reader.hasCheckedSuspendedRows(8)).isFalse();
        // A truncation has lowered the high watermark.
        assertThat(reader.hasCheckedSuspendedRows(7)).isTrue();
        assertThat(reader.submitFetch(List.of(), 8)).isEmpty();
        assertThat(reader.hasCheckedSuspendedRows(20)).isTrue();
    }

    /** Each run may scan ahead, with or without a suspended clock, and is killed at a random fetch. */
    @Test
    void everyRowOfALongBacklogIsAcknowledgedOnceInSpiteOfCrashesInEitherPass() {
        int secondPassCrashCount = 0;
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            int[] seconds = IntStream.range(0, RECORD_COUNT)
                    .map(index -> 100 + index - random.nextInt(random.nextInt(30) == 0 ? 100 : 5))
                    .toArray();
            long clockOffset = random.nextInt(RECORD_COUNT / 2, RECORD_COUNT - 20) * BACKLOG_OFFSET_STEP;
            long clockSecond = 100 + clockOffset / BACKLOG_OFFSET_STEP + 3;
            List<Integer> expectedRows = IntStream.range(0, RECORD_COUNT)
                    .filter(index -> index * BACKLOG_OFFSET_STEP < clockOffset || seconds[index] >= clockSecond)
                    .boxed()
                    .toList();
            List<PartitionCheckpoint.ClockBoundary> clockBoundaries = List.of(
                    new PartitionCheckpoint.ClockBoundary(clockOffset, clockSecond * Timestamps.SECOND),
                    new PartitionCheckpoint.ClockBoundary(
                            RECORD_COUNT * BACKLOG_OFFSET_STEP, 1000 * Timestamps.SECOND));
            PartitionCheckpoint checkpoint = PartitionCheckpoint.createAt(0);
            List<Integer> acknowledgedRows = new ArrayList<>();
            for (int crash = 0; crash <= 6; crash++) {
                int maxFetchCount = crash < 6 ? random.nextInt(RECORD_COUNT / 3) : 10 * RECORD_COUNT;
                Run run = readBacklogUntilCrash(seconds, checkpoint, clockBoundaries, maxFetchCount, random);
                assertThat(run.timesByRow().keySet()).as("seed %s", seed).allMatch(expectedRows::contains);
                long acknowledgedTime = run.checkpoint().acknowledgedTime();
                run.timesByRow().values().removeIf(time -> time >= acknowledgedTime);
                acknowledgedRows.addAll(run.timesByRow().keySet());
                // Before the first boundary of the clock, only a scan can have advanced the boundary.
                secondPassCrashCount +=
                        !run.timesByRow().isEmpty() && run.checkpoint().readOffset() < clockOffset ? 1 : 0;
                checkpoint = PartitionCheckpoint.decodeOffset(run.checkpoint().encodeOffset(Uuid.ONE_UUID));
            }
            assertThat(acknowledgedRows.stream().sorted().toList())
                    .as("seed %s", seed)
                    .isEqualTo(expectedRows);
        }
        assertThat(secondPassCrashCount).isGreaterThan(50);
    }

    @Test
    void theGapOfDeletedRecordsCoversAnotherProducersBacklog() {
        assertThat(findGapEndSecond(100, 100)).isGreaterThan(100 + 120);
    }

    /** The record's timestamp is that of its append, or of a send after the outage. */
    @Test
    void theGapOfDeletedRecordsCoversABacklogUpToTheTimestampOfTheNextRecord() {
        assertThat(findGapEndSecond(100, 700)).isEqualTo(700 + 120 + 1);
    }

    /** The record's timestamp is as old as its row. */
    @Test
    @ExpectedToFail(value = "N2981", withExceptions = AssertionError.class)
    void theGapOfDeletedRecordsCoversABacklogOfOverTwoMinutes() {
        assertThat(findGapEndSecond(100, 100)).isGreaterThan(100 + 600);
    }

    @Test
    void aRecordOfALaterLeaderAmongTheFetchedOffsetsIsALoss() {
        PartitionCursor cursor = new PartitionCursor(
                new BoundaryOptions(null, null, 1).createFilter(TABLE, LAYOUT, chunk -> chunk),
                PartitionCheckpoint.createAt(0));
        cursor.recordFetch(new OffsetAndMetadata(5, Optional.of(1), ""), List.of());
        PartitionReader reader = createReader(cursor, new ArrayDeque<>());
        reader.requireNoReplacedRecord(List.of(createRecord(4, 0, "", 1), createRecord(5, 0, "", 2)));
        assertThatThrownBy(() ->
                        reader.requireNoReplacedRecord(List.of(createRecord(3, 0, "", 1), createRecord(4, 0, "", 2))))
                .hasMessageContaining("no longer has the records at {t-0=4}");
    }

    @Test
    void aSkippedOffsetBeforeAKeyMayBeACompactedRow() {
        PartitionReader reader = createReader(
                new PartitionCursor(
                        new BoundaryOptions(null, null, 1).createFilter(TABLE, LAYOUT, chunk -> chunk),
                        PartitionCheckpoint.createAt(5)),
                new ArrayDeque<>());
        byte[] key = {1};
        List<ConsumerRecord<byte[], byte[]>> records =
                List.of(new ConsumerRecord<>("t", 0, 5, key, null), new ConsumerRecord<>("t", 0, 7, null, null));
        reader.requireNoCompactedOffset(records);
        reader.submitRecords(records);
        reader.submitPosition(9);
        assertThatThrownBy(() -> reader.requireNoCompactedOffset(List.of(new ConsumerRecord<>("t", 0, 9, key, null))))
                .hasMessageContaining("no record at offset 8");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowOrMarkerThatWasBeyondTheClockSkewAtItsRecordTimeAdvancesNoBoundary(boolean isMarker) {
        assertThat(listBoundaries(new long[][] {{10, 10}, {11, 81}, {12, 12}, {200, 200}}, isMarker))
                .containsExactly(9L, 9L, 11L, 199L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuspectRowOrMarkerConfirmsNoOther(boolean isMarker) {
        assertThat(listBoundaries(new long[][] {{10, 10}, {11, 86}, {12, 87}, {13, 13}}, isMarker))
                .containsExactly(9L, 9L, 9L, 12L);
    }

    /** The agent finds the end of the partition at second 200, after the second record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsWhoseTimesAreSlowContinueAfterAPause(boolean isMarker) {
        long[][] seconds = {{10, 10}, {110, 200}, {111, 201}, {112, 202}};
        PartitionCursor cursor = createSkewedCursor(PartitionCheckpoint.createAt(0));
        assertThat(listBoundaries(cursor, Arrays.copyOf(seconds, 2), isMarker)).containsExactly(9L, 9L);
        assertThat(cursor.needsArrivalBound()).isTrue();
        assertThat(cursor.offerArrivalBound(new ArrivalBounds.Bound(2, 200 * Timestamps.SECOND)))
                .isTrue();
        PartitionCheckpoint checkpoint =
                PartitionCheckpoint.decodeOffset(cursor.createCheckpoint(Timestamps.BEGINNING, Availability.UNKNOWN)
                        .encodeOffset(Uuid.ONE_UUID));
        long disorder = isMarker ? 0 : 1;
        assertThat(listBoundaries(createSkewedCursor(checkpoint), seconds, isMarker))
                .containsExactly(9L, 9L, 201 - disorder, 202 - disorder);
    }

    private static PartitionCursor createSkewedCursor(PartitionCheckpoint start) {
        ChunkFilter skewFilter = new ChunkFilter() {
            @Override
            public RowChunk filterChunk(RowChunk chunk) {
                return chunk;
            }

            @Override
            public long computeTimeLimit(long clockTime) {
                return ClockSkew.DEFAULT.computeLimit(clockTime);
            }
        };
        return new PartitionCursor(
                new BoundaryOptions(Timestamps.SECOND, null, 1).createFilter(TABLE, LAYOUT, skewFilter), start);
    }

    private static List<Long> listBoundaries(long[][] seconds, boolean isMarker) {
        return listBoundaries(createSkewedCursor(PartitionCheckpoint.createAt(0)), seconds, isMarker);
    }

    /** Each pair has the seconds of a record and of its row. With {@code isMarker}, it is a marker if they differ. */
    private static List<Long> listBoundaries(PartitionCursor cursor, long[][] seconds, boolean isMarker) {
        Queue<PartitionReader.PendingChunk> chunks = new ArrayDeque<>();
        PartitionReader reader = createReader(cursor, chunks);
        List<Long> boundaries = new ArrayList<>();
        for (long[] pair : seconds) {
            boolean isRow = !isMarker || pair[0] == pair[1];
            String value = (isRow ? "{\"ts\":\"%s\"}" : "#end %s").formatted(Instant.ofEpochSecond(pair[1]));
            reader.submitRecords(List.of(createRecord(boundaries.size(), pair[0], value, 0)));
            assertThat(chunks.remove().takeRows(_ -> {}).rowCount()).isEqualTo(isRow ? 1 : 0);
            boundaries.add(cursor.getBoundary() / Timestamps.SECOND);
        }
        return boundaries;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyRowIsAcknowledgedOnceOrRejectedAsInARunWithoutCrashes(boolean defersRows) {
        this.defersRows = defersRows;
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            List<ConsumerRecord<byte[], byte[]>> records = createRecords(random);
            PartitionCheckpoint checkpoint = PartitionCheckpoint.createAt(0);
            Set<Long> expectedLateOffsets = new HashSet<>();
            Set<Integer> expectedRows = readRecords(records, checkpoint, random, expectedLateOffsets)
                    .timesByRow()
                    .keySet();
            Set<Long> lateOffsets = new HashSet<>();
            List<Integer> acknowledgedRows = new ArrayList<>();
            for (int crash = 1; crash <= 6; crash++) {
                Run run = readRecords(
                        records.subList(0, random.nextInt(crash * RECORD_COUNT / 6)), checkpoint, random, lateOffsets);
                assertThat(run.timesByRow().keySet()).as("seed %s", seed).allMatch(expectedRows::contains);
                run.timesByRow()
                        .values()
                        .removeIf(time -> time >= run.checkpoint().acknowledgedTime());
                acknowledgedRows.addAll(run.timesByRow().keySet());
                checkpoint = PartitionCheckpoint.decodeOffset(run.checkpoint().encodeOffset(Uuid.ONE_UUID));
            }
            acknowledgedRows.addAll(readRecords(records, checkpoint, random, lateOffsets)
                    .timesByRow()
                    .keySet());
            assertThat(acknowledgedRows.stream().sorted().toList())
                    .as("seed %s", seed)
                    .isEqualTo(List.copyOf(expectedRows));
            assertThat(lateOffsets).as("seed %s", seed).isNotEmpty().isEqualTo(expectedLateOffsets);
        }
    }

    private static PartitionReader createReader(PartitionCursor cursor, Queue<PartitionReader.PendingChunk> chunks) {
        return createReader(cursor, chunks, _ -> {});
    }

    private static PartitionReader createReader(
            PartitionCursor cursor, Queue<PartitionReader.PendingChunk> chunks, LongConsumer backlogListener) {
        return new PartitionReader(
                cursor,
                MessageConverter.createFactory("t", TABLE, LAYOUT, StreamAssigner.createEmpty(TABLE), null)
                        .apply(0),
                Long.MAX_VALUE,
                chunks,
                backlogListener);
    }

    private Run readRecords(
            List<ConsumerRecord<byte[], byte[]>> records,
            PartitionCheckpoint start,
            Random random,
            Set<Long> lateOffsets) {
        Queue<PartitionReader.PendingChunk> chunks = new ArrayDeque<>();
        DisorderFilter filter = new BoundaryOptions(Duration.ofSeconds(10).toNanos(), null, 1)
                .createFilter(TABLE, LAYOUT, chunk -> chunk);
        if (defersRows) {
            filter.deferRows(OutageTracker.MAX_RECONNECT_NANOS);
        }
        PartitionCursor cursor = new PartitionCursor(filter, start);
        PartitionReader reader = createReader(cursor, chunks);
        records.stream()
                .filter(record -> record.offset() >= start.position().offset())
                .gather(Gatherers.windowFixed(random.nextInt(1, 12)))
                .forEach(reader::submitRecords);
        Map<Integer, Long> timesByRow = new TreeMap<>();
        for (PartitionReader.PendingChunk chunk : chunks) {
            Batch rows = chunk.takeRows(rejection -> lateOffsets.add(rejection.line()));
            IntStream.range(0, rows.rowCount()).forEach(row -> timesByRow.put(rows.getInts(1)[row], rows.times()[row]));
        }
        return new Run(
                timesByRow,
                cursor.createCheckpoint(
                        Timestamps.subtract(cursor.getBoundary(), random.nextInt(5) * Timestamps.SECOND),
                        Availability.UNKNOWN));
    }

    /** Offsets have gaps, and some rows are behind a marker or beyond the disorder limit. */
    private List<ConsumerRecord<byte[], byte[]>> createRecords(Random random) {
        return IntStream.range(0, RECORD_COUNT)
                .mapToObj(index -> {
                    Instant time = Instant.ofEpochSecond(index - random.nextInt(16));
                    String value =
                            random.nextInt(30) == 0 ? "#end " + time : "{\"ts\":\"" + time + "\",\"n\":" + index + "}";
                    return new ConsumerRecord<>(
                            "t",
                            0,
                            2L * index + random.nextInt(2),
                            new byte[0],
                            value.getBytes(StandardCharsets.UTF_8));
                })
                .toList();
    }

    /** Fetches one record at a time, and offers a clock boundary once the reader waits for one. Returns the boundary's second after each row. */
    private static List<Long> readBacklog(int[] seconds, PartitionLosses losses) {
        PartitionCursor cursor =
                createDeferringCursor(PartitionCheckpoint.createAt(0).withLosses(losses));
        Queue<PartitionReader.PendingChunk> chunks = new ArrayDeque<>();
        PartitionReader reader = createReader(cursor, chunks);
        long endOffset = seconds.length * BACKLOG_OFFSET_STEP;
        List<Long> boundaries = new ArrayList<>();
        for (long position = 0; position < endOffset; ) {
            if (reader.awaitsClockBoundary()) {
                assertThat(reader.offerClockBoundary(endOffset, 1000 * Timestamps.SECOND))
                        .isTrue();
            }
            reader.beginScanIfNeeded();
            int index = (int) (position / BACKLOG_OFFSET_STEP);
            String value = "{\"ts\":\"" + Instant.ofEpochSecond(seconds[index]) + "\"}";
            long nextPosition = position + BACKLOG_OFFSET_STEP;
            position = reader.submitFetch(List.of(createRecord(position, 0, value, 0)), nextPosition)
                    .orElse(nextPosition);
            while (!chunks.isEmpty()) {
                if (!chunks.remove().takeRows(_ -> {}).isEmpty()) {
                    boundaries.add(cursor.getBoundary() / Timestamps.SECOND);
                }
            }
        }
        return boundaries;
    }

    /** Follows the order of calls of the feed. It offers the first of {@code clockBoundaries} that no earlier run has committed. */
    private static Run readBacklogUntilCrash(
            int[] seconds,
            PartitionCheckpoint start,
            List<PartitionCheckpoint.ClockBoundary> clockBoundaries,
            int maxFetchCount,
            Random random) {
        PartitionCursor cursor = createDeferringCursor(start);
        Queue<PartitionReader.PendingChunk> chunks = new ArrayDeque<>();
        PartitionReader reader = createReader(cursor, chunks);
        Deque<PartitionCheckpoint.ClockBoundary> offers = new ArrayDeque<>(clockBoundaries);
        offers.removeIf(boundary -> boundary.time() <= start.findLatestBoundary());
        int suspendedFetchCount = random.nextBoolean() ? random.nextInt(60) : 0;
        Map<Integer, Long> timesByRow = new TreeMap<>();
        long position = start.position().offset();
        long endTime = clockBoundaries.getLast().time();
        for (int fetch = 0;
                fetch < maxFetchCount && Math.max(cursor.getBoundary(), start.acknowledgedTime()) < endTime;
                fetch++) {
            reader.beginScanIfNeeded();
            int firstIndex = (int) Math.ceilDiv(position, BACKLOG_OFFSET_STEP);
            int endIndex =
                    Math.min(seconds.length, firstIndex + (reader.awaitsClockBoundary() ? 0 : random.nextInt(12)));
            List<ConsumerRecord<byte[], byte[]>> records = IntStream.range(firstIndex, endIndex)
                    .mapToObj(index -> createRecord(
                            index * BACKLOG_OFFSET_STEP,
                            0,
                            "{\"ts\":\"" + Instant.ofEpochSecond(seconds[index]) + "\",\"n\":" + index + "}",
                            0))
                    .toList();
            long nextPosition = endIndex * BACKLOG_OFFSET_STEP;
            position = reader.submitFetch(records, nextPosition).orElse(nextPosition);
            PartitionCheckpoint.ClockBoundary offer = offers.peekFirst();
            if (offer != null && fetch < suspendedFetchCount) {
                reader.addSuspendedBoundary(offer.offset(), offer.time());
            } else if (offer != null && reader.offerClockBoundary(offer.offset(), offer.time())) {
                offers.removeFirst();
            }
            while (!chunks.isEmpty()) {
                Batch rows = chunks.remove().takeRows(_ -> {});
                IntStream.range(0, rows.rowCount())
                        .forEach(row -> timesByRow.put(rows.getInts(1)[row], rows.times()[row]));
            }
        }
        return new Run(
                timesByRow,
                cursor.createCheckpoint(
                        Timestamps.subtract(cursor.getBoundary(), random.nextInt(5) * Timestamps.SECOND),
                        Availability.UNKNOWN));
    }

    private static PartitionCursor createDeferringCursor(PartitionCheckpoint start) {
        DisorderFilter filter =
                new BoundaryOptions(null, Timestamps.SECOND, 1).createFilter(TABLE, LAYOUT, chunk -> chunk);
        filter.deferRows(OutageTracker.MAX_RECONNECT_NANOS);
        return new PartitionCursor(filter, start);
    }

    /** Returns where the gap ends if the first remaining record has the timestamp {@code recordSecond} and a row of {@code rowSecond}. */
    private static long findGapEndSecond(long rowSecond, long recordSecond) {
        PartitionCursor cursor = createDeferringCursor(PartitionCheckpoint.createAt(7));
        Queue<PartitionReader.PendingChunk> chunks = new ArrayDeque<>();
        String value = "{\"ts\":\"" + Instant.ofEpochSecond(rowSecond) + "\"}";
        createReader(cursor, chunks).submitRecords(List.of(createRecord(7, recordSecond, value, 0)));
        assertThat(chunks.remove().takeRows(_ -> {}).rowCount()).isOne();
        return cursor.getCompleteFrom() / Timestamps.SECOND;
    }

    private static ConsumerRecord<byte[], byte[]> createRecord(long offset, long second, String text, int leaderEpoch) {
        byte[] value = text.getBytes(StandardCharsets.UTF_8);
        return new ConsumerRecord<>(
                "t",
                0,
                offset,
                1000 * second,
                TimestampType.CREATE_TIME,
                0,
                value.length,
                new byte[0],
                value,
                new RecordHeaders(),
                Optional.of(leaderEpoch));
    }
}

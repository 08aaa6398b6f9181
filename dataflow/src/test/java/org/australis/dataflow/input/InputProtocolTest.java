package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.dataflow.input.InputCluster.createSegment;
import static org.australis.dataflow.input.InputCluster.createSet;
import static org.australis.dataflow.input.InputCluster.listRows;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.Capacities;
import org.australis.core.selection.ColumnRange;
import org.australis.core.selection.RangeFilter;
import org.australis.core.selection.Selection;
import org.australis.dataflow.input.InputCluster.Row;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.ingest.store.SegmentRows;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** The rules of the input protocol, between real members and a real reader. */
class InputProtocolTest {
    private static final StreamSet BOTH_STREAMS = createSet(0, 1);
    private static final Row OFFERED_ROW = new Row(5, 0, 1);
    private static final Row COMMITTED_ROW = new Row(6, 0, 2);
    private static final EncodedEntry OFFERED_SEGMENT = createSegment(BOTH_STREAMS, 0, 10, List.of(OFFERED_ROW));
    private static final EncodedEntry COMMITTED_SEGMENT = createSegment(BOTH_STREAMS, 0, 10, List.of(COMMITTED_ROW));

    static final Capacities CAPACITIES = new Capacities(64, 64 << 10, 1024, 2048, 1024, 1 << 20);

    private final InputCluster cluster = new InputCluster(1, CAPACITIES, List.of("home", "home"), true);
    private final SimulatedWorld world = cluster.world;
    private final InputCluster.Member first = cluster.members.get(0);
    private final InputCluster.Member second = cluster.members.get(1);

    @Test
    void commitInTheSameSessionVouchesForBufferedRowsAlsoAcrossAFence() {
        ScanReader reader = cluster.openReader();
        InputRows tentative = readOffer(reader);
        assertThat(tentative.provenance().vouchesFor(10)).isFalse();
        assertThat(reader.findUncommittedStreams(10)).isEqualTo(BOTH_STREAMS);

        first.appendLiveSegment(OFFERED_SEGMENT);
        first.commitEntry(EncodedEntry.encode(new LogEntry.Fence(1)));
        world.runFor(SECOND);

        assertThat(tentative.provenance().vouchesFor(10)).isTrue();
        assertThat(listRows(readBuffered(reader, 10, true))).containsExactly(OFFERED_ROW);
    }

    @Test
    void frontierOfAnotherMemberDoesNotVouchForBufferedRows() {
        ScanReader reader = cluster.openReader();
        InputRows tentative = readOffer(reader);

        second.commitEntry(COMMITTED_SEGMENT);
        world.runUntil(() -> reader.getStableFrontier() == 10, 2 * SECOND);

        assertThat(tentative.provenance().vouchesFor(10)).isFalse();
        assertThat(cluster.readRows(reader, 0, 10, true)).containsExactly(COMMITTED_ROW);
        assertThat(cluster.readRows(reader, 0, 10, false)).containsExactly(COMMITTED_ROW);
    }

    @Test
    void memberThatDiscardsOfferedRowsOrphansThem() {
        ScanReader reader = cluster.openReader();
        InputRows tentative = readOffer(reader);

        first.commitEntry(COMMITTED_SEGMENT);
        world.runUntil(() -> reader.getStableFrontier() == 10, 2 * SECOND);

        assertThat(cluster.readRows(reader, 0, 10, true)).containsExactly(COMMITTED_ROW);
        assertThat(tentative.provenance().canVouchFor(10)).isFalse();
    }

    @Test
    void uncommittedRowsOfAFetchAreNeverVouched() {
        ScanReader reader = cluster.openReader();
        first.store.offer(OFFERED_SEGMENT, PartitionView.NO_ORIGIN);
        world.runFor(SECOND);
        assertThat(reader.findCoverage(0, END)).isEqualTo(new InputCoverage(10, createSet(), BOTH_STREAMS));
        assertThat(cluster.readRows(reader, 0, 10, false)).containsExactly(OFFERED_ROW);

        first.commitEntry(COMMITTED_SEGMENT);
        world.runUntil(() -> reader.getStableFrontier() == 10, 2 * SECOND);

        assertThat(cluster.readRows(reader, 0, 10, true)).containsExactly(COMMITTED_ROW);
        assertThat(cluster.liveSpans).isEmpty();
    }

    @Test
    void rowsOfANarrowerSelectionDoNotCountForAWiderScan() {
        Row rejectedRow = new Row(7, 1, -5);
        ScanReader narrowReader = cluster.openReader(RandomInputTest.selectValuesFrom(0), false);
        first.commitLiveSegment(createSegment(BOTH_STREAMS, 0, 10, List.of(COMMITTED_ROW, rejectedRow)));
        world.runFor(6 * SECOND);
        assertThat(listRows(readBuffered(narrowReader, 10, true))).containsExactly(COMMITTED_ROW);

        ScanReader wideReader = cluster.openReader();

        assertThat(cluster.readRows(wideReader, 0, 10, true)).containsExactlyInAnyOrder(COMMITTED_ROW, rejectedRow);
        assertThat(listRows(readBuffered(narrowReader, 10, true))).containsOnlyOnce(COMMITTED_ROW);
    }

    @Test
    void fenceLimitsOnlyTheReadersOfEarlierVersions() {
        ScanReader earlierReader = cluster.openReader();
        cluster.table = new TableEntry(cluster.table.definition(), 1, cluster.table.streams());
        ScanReader laterReader = cluster.openReader();
        world.runFor(SECOND);

        first.commitLiveSegment(COMMITTED_SEGMENT);
        first.commitEntry(EncodedEntry.encode(new LogEntry.Fence(1)));
        first.commitLiveSegment(createSegment(BOTH_STREAMS, 10, 20, List.of()));
        world.runFor(SECOND);

        assertThat(earlierReader.getStableFrontier()).isEqualTo(10);
        assertThat(earlierReader.getStableLimits()).isEqualTo(Map.of("home", 10L));
        assertThat(laterReader.getStableFrontier()).isEqualTo(20);
    }

    @Test
    void streamThatOnlyTheMemberKnowsLimitsTheFrontierAndAddsNoRows() {
        ScanReader reader = cluster.openReader();
        world.runFor(SECOND);

        first.commitEntry(
                EncodedEntry.encode(new LogEntry.StreamCreation(List.of(InputCluster.createStream(2, 4, 1)))));
        first.commitLiveSegment(createSegment(createSet(0, 1, 2), 4, 10, List.of(COMMITTED_ROW, new Row(8, 2, 3))));
        first.commitLiveSegment(createSegment(BOTH_STREAMS, 0, 4, List.of()));
        world.runFor(SECOND);

        assertThat(reader.getStableFrontier()).isEqualTo(4);
        assertThat(listRows(readBuffered(reader, 10, false))).containsExactly(COMMITTED_ROW);
    }

    @Test
    void memberThatLacksAListedStreamGivesNoStableFrontier() {
        cluster.table = new TableEntry(
                cluster.table.definition(),
                1,
                Stream.concat(cluster.table.streams().stream(), Stream.of(InputCluster.createStream(2, 0, 1)))
                        .toList());
        ScanReader reader = cluster.openReader();
        first.commitLiveSegment(COMMITTED_SEGMENT);
        world.runFor(SECOND);

        assertThat(reader.getStableFrontier()).isZero();
        assertThat(reader.findCoverage(0, END)).isEqualTo(new InputCoverage(10, BOTH_STREAMS, createSet()));
    }

    @Test
    void trimmedRowsAreRefusedInsteadOfReadAsEmpty() {
        for (InputCluster.Member member : cluster.members) {
            member.commitHistory(200);
            for (int round = 0; round < 5; round++) {
                member.store.flush(() -> {});
                world.runFor(SECOND);
                member.store.checkpointAndTrim(5000);
            }
        }
        ScanReader reader = cluster.openReader();

        CompletableFuture<InputRows> read = reader.read(0, 10, BOTH_STREAMS, true, true, 100);
        world.runUntil(() -> reader.isTrimmedEverywhere(0), 3 * SECOND);

        assertThat(read).isNotDone();
        assertThat(reader.isTrimmed(0)).isTrue();
        assertThat(reader.findRetainedFrom()).isEqualTo(first.store.getView().getRetainedFrom());
    }

    @Test
    void checkpointsReachTheMember() {
        ScanReader reader = cluster.openReader();
        world.runFor(SECOND);
        reader.reportCheckpoint(2, 3, 40);
        world.runFor(SECOND);
        assertThat(first.checkpointReports).containsExactly(new InputRequest.CheckpointReport(1, 2, 3, 40));
    }

    @Test
    void rowsArriveWithinHalfOfTheDeadlineAfterTheMainMemberFallsSilent() {
        ScanReader reader = cluster.openReader();
        world.runFor(5 * SECOND);

        world.getProcess("a").pause();
        second.offerSegment(OFFERED_SEGMENT);
        world.runFor(SECOND);

        assertThat(listRows(readBuffered(reader, 10, false))).containsExactly(OFFERED_ROW);
    }

    @Test
    void streamThatIsOverdueAtTheMainMemberComesFromAnotherOnce() {
        ScanReader reader = cluster.openReader();
        world.runFor(5 * SECOND);
        Row otherRow = new Row(7, 1, 3);

        first.offerSegment(createSegment(createSet(0), 0, 10, List.of(OFFERED_ROW)));
        second.offerSegment(createSegment(BOTH_STREAMS, 0, 10, List.of(OFFERED_ROW, otherRow)));
        world.runFor(3 * SECOND / 2);

        assertThat(listRows(readBuffered(reader, 10, false))).containsExactlyInAnyOrder(OFFERED_ROW, otherRow);
        assertThat(cluster.liveSpans)
                .containsExactly(new StreamSpan(createSet(0), 0, 10), new StreamSpan(createSet(1), 0, 10));
    }

    @Test
    void oneHoleAtTheMainMemberDoesNotDoubleTheLaterRows() {
        cluster.openReader();
        for (int tick = 0; tick < 100; tick++) {
            EncodedEntry segment = createSegment(BOTH_STREAMS, tick, tick + 1, List.of(new Row(tick, 0, 1)));
            second.offerSegment(segment);
            if (tick != 20) {
                first.offerSegment(segment);
            }
            world.runFor(SECOND / 10);
        }

        assertThat(cluster.service.getStatistics().pushedBytes())
                .isBetween(100L * measureRowBytes(), 125L * measureRowBytes());
    }

    @Test
    void abandonedSpanCountsOnlyOnceItIsCommitted() {
        ScanReader reader = cluster.openReader();
        first.appendLiveSegment(SegmentRows.encode(LogEntry.Segment.createEmpty(BOTH_STREAMS, 0, 10, true), Batch.EMPTY)
                .encoded());
        world.runFor(SECOND);
        assertThat(reader.findCoverage(0, END)).isEqualTo(new InputCoverage(END, createSet(), createSet()));

        first.commitEntry(EncodedEntry.encode(new LogEntry.PauseChange(BOTH_STREAMS, true)));
        world.runFor(SECOND);

        assertThat(reader.findCoverage(0, END)).isEqualTo(new InputCoverage(10, BOTH_STREAMS, createSet()));
        assertThat(cluster.liveSpans).isEmpty();
        assertThat(reader.findStallCause()).extracting(MissingInput::cause).containsExactly(MissingInput.Cause.PAUSED);
    }

    @Test
    void closedStreamsReportTheEndOfTheirRows() {
        ScanReader reader = cluster.openReader();
        first.commitLiveSegment(createSegment(createSet(0), 0, END, List.of(COMMITTED_ROW)));
        world.runFor(SECOND);
        assertThat(reader.findClosedRowsEnd()).isEqualTo(END);

        first.commitLiveSegment(createSegment(createSet(1), 0, END, List.of()));
        world.runFor(3 * SECOND);

        assertThat(reader.findClosedRowsEnd()).isEqualTo(7);
        assertThat(cluster.readRows(reader, BEGINNING, END, true)).containsExactly(COMMITTED_ROW);
        assertThat(reader.findStallCause()).isEmpty();
    }

    @Test
    void stallCauseTellsSilentSourcesFromAbsentOnes() {
        ScanReader reader = cluster.openReader();
        assertThat(reader.findStallCause()).isNull();
        readOffer(reader);
        assertThat(reader.findStallCause()).isEmpty();

        world.runFor(2 * SECOND);
        assertThat(reader.findStallCause()).extracting(MissingInput::cause).containsExactly(MissingInput.Cause.SILENT);

        cluster.areSourcesResponsive = false;
        world.runFor(SECOND);
        assertThat(reader.findStallCause())
                .containsExactly(
                        new MissingInput(MissingInput.Cause.ABSENT, "events", "home", List.of("0", "1"), "", 0));
    }

    @Test
    void eachRowIsSentOnceWhileCommitsAreOverdueAndAnotherMemberIsSlightlyAhead() {
        ScanReader reader = cluster.openReader();

        for (int tick = 0; tick < 100; tick++) {
            EncodedEntry segment = createSegment(BOTH_STREAMS, tick, tick + 1, List.of(new Row(tick, 0, 1)));
            long originNanos = (10 + tick) * SECOND / 10;
            world.schedule(originNanos + 7 * SECOND / 10, () -> second.commitDelayedSegment(segment, 7 * SECOND / 10));
            world.schedule(originNanos + 8 * SECOND / 10, () -> first.commitDelayedSegment(segment, 8 * SECOND / 10));
        }

        for (long cursor = 0; cursor < 100; ) {
            long from = cursor;
            world.runUntil(() -> reader.getStableFrontier() > from, 3 * SECOND);
            cursor = world.await(reader.read(from, from + 1, BOTH_STREAMS, true, false, 100), SECOND)
                    .to();
        }

        assertThat(cluster.service.getStatistics().pushedBytes()).isLessThan(110L * measureRowBytes());
        assertThat(cluster.service.getStatistics().fetchedBytes()).isZero();
    }

    @Test
    void liveRowsThatReachTheMemberLateAreStillPushed() {
        ScanReader reader = cluster.openReader();
        world.runFor(10 * SECOND);

        first.commitDelayedSegment(COMMITTED_SEGMENT, 6 * SECOND);
        world.runFor(SECOND / 4);

        assertThat(cluster.liveSpans).containsExactly(new StreamSpan(BOTH_STREAMS, 0, 10));
        assertThat(listRows(readBuffered(reader, 10, false))).containsExactly(COMMITTED_ROW);
    }

    @Test
    void spansThatAreReplayedToANewReaderDoNotDelayItsStall() {
        first.commitLiveSegment(COMMITTED_SEGMENT);
        world.runFor(SECOND);
        ScanReader firstReader = cluster.openReader();
        world.runFor(SECOND / 2);
        ScanReader secondReader = cluster.openReader();

        world.runFor(6 * SECOND / 10);

        for (ScanReader reader : List.of(firstReader, secondReader)) {
            assertThat(reader.findStallCause())
                    .extracting(MissingInput::cause)
                    .containsExactly(MissingInput.Cause.SILENT);
        }
    }

    @Test
    void spansThatASecondMemberReplaysDoNotEndAStall() {
        cluster.members.forEach(member -> member.commitEntry(COMMITTED_SEGMENT));
        second.appendLiveSegment(createSegment(BOTH_STREAMS, 10, 20, List.of()));
        ScanReader reader = cluster.openReader();
        world.runFor(2 * SECOND);
        assertThat(cluster.liveSpans).isEmpty();

        world.getProcess("a").kill();
        world.runFor(SECOND / 2);

        assertThat(cluster.liveSpans).isNotEmpty();
        assertThat(reader.findStallCause()).extracting(MissingInput::cause).containsExactly(MissingInput.Cause.SILENT);
    }

    @Test
    void readThatBeginsWithAnEmptyBufferDoesNotGetTheRowsOfANarrowerSelection() {
        // Both fetches must end between two polls, which discard the shared results.
        InputCluster local = new InputCluster(1, CAPACITIES, List.of("home", "home"), true, _ -> "home");
        local.members.forEach(member -> member.commitHistory(1));
        ScanReader narrowReader = local.openReader(selectValuesUpTo(4), false);
        local.world.runFor(SECOND + SECOND / 50);
        CompletableFuture<InputRows> narrowRead = narrowReader.read(0, 50, BOTH_STREAMS, true, true, 100);
        local.world.runFor(1);

        ScanReader wideReader = local.openReader(selectValuesUpTo(9), false);
        CompletableFuture<InputRows> wideRead = wideReader.read(0, 50, BOTH_STREAMS, true, true, 100);

        assertThat(listRows(local.world.await(narrowRead, SECOND))).hasSize(5);
        assertThat(listRows(local.world.await(wideRead, SECOND))).hasSize(10);
    }

    @Test
    void fetchThatExceedsTheQuotaFailsOnlyTheReadWhoseOwnInputExceedsIt() {
        // A member reads up to 32 MiB for one timestamp, which the rows of one stream fit.
        int rowCount = 750_000;
        for (int stream = 0; stream < 2; stream++) {
            EncodedEntry segment =
                    createSegment(createSet(stream), 0, 10, Collections.nCopies(rowCount, new Row(0, stream, 1)));
            cluster.members.forEach(member -> member.commitEntry(segment));
        }
        ScanReader wideReader = cluster.openReader();
        ScanReader narrowReader = cluster.openReader(new Selection(null, List.of(0), RangeFilter.ALL_ROWS), false);

        CompletableFuture<InputRows> wideRead = wideReader.read(0, 10, BOTH_STREAMS, true, true, 100);
        CompletableFuture<InputRows> narrowRead = narrowReader.read(0, 10, createSet(1), true, true, 100);
        world.runFor(2 * SECOND);

        assertThat(wideRead.exceptionNow()).hasMessageContaining("exceed the memory quota");
        assertThat(listRows(narrowRead.resultNow())).hasSize(rowCount);
    }

    private static Selection selectValuesUpTo(long maxValue) {
        return new Selection(
                null,
                List.of(0, 1, 2),
                RangeFilter.fromRange(ColumnRange.createInterval(InputCluster.VALUE_COLUMN, 0, maxValue)));
    }

    private InputRows readOffer(ScanReader reader) {
        first.offerSegment(OFFERED_SEGMENT);
        world.runFor(SECOND);
        InputRows rows = readBuffered(reader, 10, false);
        assertThat(listRows(rows)).containsExactly(OFFERED_ROW);
        return rows;
    }

    /** Fails unless all of {@code [0, to)} can be read without a fetch. */
    private static InputRows readBuffered(ScanReader reader, long to, boolean isCommittedOnly) {
        InputRows rows =
                reader.read(0, to, BOTH_STREAMS, isCommittedOnly, false, 100).resultNow();
        assertThat(rows.to()).isEqualTo(to);
        return rows;
    }

    private static int measureRowBytes() {
        long[] values = {1};
        Column column = new Column.Longs(values, null);
        return EncodedRows.encodeBatch(new Batch(1, values, new Column[] {column, column, column}))
                .payload()
                .getSize();
    }
}

package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;
import static org.australis.ingest.IngestCluster.TABLE;
import static org.australis.ingest.TestSite.buildRows;
import static org.australis.ingest.TestSite.formatRows;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.client.source.SourceSender;
import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Span;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

/** What a source's segments do to the log. Streams 0, 1 and 2 are of site 0. */
class SegmentAdmissionTest {
    private static final List<String> FIRST = List.of("0");
    private static final List<String> ALL = IngestCluster.listStreamNames(0);

    private final IngestCluster cluster = new IngestCluster(21);
    private final SourceSender sender = cluster.createSite(0, HOME).sender;

    @Test
    void acknowledgesResendsThatAreCutDifferentlyAndKeepsEqualRows() {
        send(ALL, BEGINNING, 10, buildRows(1, 0, 0, 7, 8, 0, 0, 7, 8, 0, 0, 7, 9, 1, 0, 7));
        cluster.getEntry()
                .members()
                .forEach(node -> cluster.world.getProcess(node).restart());

        send(ALL, BEGINNING, 10, buildRows(9, 1, 0, 7, 8, 0, 0, 7, 8, 0, 0, 7, 1, 0, 0, 7));
        send(FIRST, 8, 20, buildRows(8, 0, 0, 7, 8, 0, 0, 7, 15, 0, 0, 7));
        send(ALL, 5, 30, buildRows(8, 0, 0, 7, 8, 0, 0, 7, 9, 1, 0, 7, 15, 0, 0, 7, 15, 1, 0, 7, 25, 0, 0, 7));

        verifyCommittedRows(
                30, buildRows(1, 0, 0, 7, 8, 0, 0, 7, 8, 0, 0, 7, 9, 1, 0, 7, 15, 0, 0, 7, 15, 1, 0, 7, 25, 0, 0, 7));
    }

    @Test
    void refusesOtherContentWithoutLoggingAnyOfIt() {
        send(ALL, BEGINNING, 20, buildRows(5, 0, 0, 1));

        verifyRefusal(FIRST, 0, 10, buildRows(5, 0, 0, 2), Code.CONFLICT, "other rows are already committed");
        verifyRefusal(FIRST, 0, 10, buildRows(5, 0, 0, 1, 5, 0, 0, 1), Code.CONFLICT, "stream '0'");
        verifyRefusal(FIRST, 0, 10, Batch.EMPTY, Code.CONFLICT, "stream '0'");
        verifyRefusal(FIRST, 15, 30, buildRows(15, 0, 0, 1, 25, 0, 0, 1), Code.CONFLICT, "other rows");

        verifyCommittedRows(20, buildRows(5, 0, 0, 1));
    }

    @Test
    void takesSegmentsInAnyOrderAndClosesOnceThereIsNoHole() {
        send(ALL, 20, END, buildRows(25, 2, 0, 1));
        send(ALL, BEGINNING, 10, buildRows(5, 0, 0, 1));
        verifyCommittedRows(10, buildRows(5, 0, 0, 1, 25, 2, 0, 1));
        assertThat(listStatuses()).allMatch(status -> status.state().equals("active") && status.liveFrontier() == END);

        send(ALL, 10, 20, buildRows(15, 1, 0, 1));

        verifyCommittedRows(END, buildRows(5, 0, 0, 1, 15, 1, 0, 1, 25, 2, 0, 1));
        assertThat(listStatuses()).allMatch(status -> status.state().equals("closed"));
        assertThat(cluster.await(cluster.getAdministration().findLatestTime(TABLE)))
                .isEqualTo(26);
        verifyRefusal(FIRST, 30, 40, buildRows(35, 0, 0, 1), Code.CONFLICT, "the stream is closed");
    }

    @Test
    void abandonsOnlyTheUncommittedPartsOfASpan() {
        send(FIRST, 10, 20, buildRows(15, 0, 0, 1));

        cluster.await(sender.abandonSpan(ALL, BEGINNING, 15));
        cluster.await(sender.abandonSpan(FIRST, BEGINNING, 20));
        send(ALL, 15, 20, buildRows(15, 0, 0, 1));

        verifyCommittedRows(20, buildRows(15, 0, 0, 1));
        assertThat(listStatuses().getFirst().abandonedSpans()).containsExactly(new Span(BEGINNING, 10));
        assertThat(listStatuses().getLast().abandonedSpans()).containsExactly(new Span(BEGINNING, 15));
    }

    @Test
    void refusesInvalidRowsWithTheirPosition() {
        cluster.await(
                cluster.getAdministration().createStreams(TABLE, IngestCluster.describeSite(1, "r02", 100L, false)));
        Batch valid = buildRows(5, 0, 0, 1);

        verifyRefusal(FIRST, 0, 10, buildRows(5, 0, 0, 1, 10, 0, 0, 1), Code.INVALID, "row 2, column 'ts'");
        verifyRefusal(FIRST, 0, END, buildRows(END - 1, 0, 0, 1), Code.INVALID, "outside the range of TIMESTAMP");
        verifyRefusal(FIRST, 0, 10, buildRows(5, 1, 0, 1), Code.INVALID, "row 1, column 'stream_id' holds '1'");
        verifyRefusal(FIRST, 0, 10, buildRows(5, 0, 4, 1), Code.INVALID, "column 'site' holds '4'");
        verifyRefusal(
                FIRST,
                0,
                10,
                replaceColumn(valid, 3, new Column.Longs(new long[1], new boolean[] {true})),
                Code.INVALID,
                "column 'amount' is NULL");
        verifyRefusal(
                FIRST,
                0,
                10,
                replaceColumn(valid, 3, new Column.Doubles(new double[1], null)),
                Code.INVALID,
                "expected BIGINT");
        verifyRefusal(
                FIRST,
                0,
                10,
                new Batch(1, valid.times(), new Column[] {valid.getColumn(0)}),
                Code.INVALID,
                "1 columns; expected 4");
        verifyRefusal(FIRST, 10, 10, Batch.EMPTY, Code.INVALID, "'from' must be before 'to'");
        verifyRefusal(List.of("3"), BEGINNING, 200, buildRows(50, 3, 1, 1), Code.INVALID, "stream '3' starts at");
        verifyRefusal(List.of("0", "3"), 100, 200, Batch.EMPTY, Code.INVALID, "different regions");
        verifyRefusal(List.of("99"), 0, 10, Batch.EMPTY, Code.NOT_FOUND, "no stream '99'");

        send(ALL, BEGINNING, 10, valid);
        verifyCommittedRows(10, valid);
    }

    @Test
    void fillsTheStreamAndSiteColumnsOfOneStream() {
        Column nulls = new Column.Ints(new int[1], new boolean[] {true});
        send(List.of("2"), BEGINNING, 10, replaceColumn(replaceColumn(buildRows(5, 0, 0, 1), 1, nulls), 2, nulls));
        send(List.of("0", "1"), BEGINNING, 10, Batch.EMPTY);

        verifyCommittedRows(10, buildRows(5, 2, 0, 1));
    }

    @Test
    void pauseAbandonsAHoleAndRefusesItsLateResend() {
        send(FIRST, 600, 610, buildRows(605, 0, 0, 1));
        send(List.of("1", "2"), BEGINNING, 700, Batch.EMPTY);

        cluster.await(cluster.getAdministration().changeStreamStates(TABLE, FIRST, StreamState.PAUSED));

        verifyCommittedRows(700, buildRows(605, 0, 0, 1));
        assertThat(listStatuses().getFirst().state()).isEqualTo("paused");
        assertThat(listStatuses().getFirst().abandonedSpans())
                .containsExactly(new Span(BEGINNING, 600), new Span(610, 700));
        verifyRefusal(FIRST, 0, 600, buildRows(300, 0, 0, 1), Code.CONFLICT, "was abandoned");
        verifyRefusal(FIRST, 700, 800, buildRows(750, 0, 0, 1), Code.CONFLICT, "the stream is paused");

        cluster.await(cluster.getAdministration().changeStreamStates(TABLE, FIRST, StreamState.ACTIVE));
        send(ALL, 700, 800, buildRows(750, 0, 0, 1));
        verifyCommittedRows(800, buildRows(605, 0, 0, 1, 750, 0, 0, 1));
    }

    @Test
    void nearlyFullDiskTakesOnlySegmentsThatExtendThePrefix() {
        cluster.getMember(0).getDisk().setCapacity(200 << 20);
        cluster.world.runFor(3 * SECOND);
        CompletableFuture<Void> beyondHole = sender.send(ALL, 10, 20, buildRows(15, 0, 0, 1));
        cluster.world.runFor(3 * SECOND);
        assertThat(beyondHole).isNotDone();

        send(ALL, BEGINNING, 10, buildRows(5, 0, 0, 1));
        cluster.await(beyondHole);

        verifyCommittedRows(20, buildRows(5, 0, 0, 1, 15, 0, 0, 1));
    }

    @Test
    void spoolsALargeBacklogAndForgetsACancelledSegment() {
        SimulatedProcess source = cluster.world.getProcess("source-0");
        cluster.network.isolate(source.getName());
        List<CompletableFuture<Void>> futures = new ArrayList<>();
        for (long from = 0; from < 1_000_000; from += 10_000) {
            long[] values = new long[40_000];
            for (int row = 0; row < 10_000; row++) {
                values[4 * row] = from + row;
                values[4 * row + 3] = RowHash.mix(from + row);
            }
            futures.add(sender.send(ALL, from == 0 ? BEGINNING : from, from + 10_000, buildRows(values)));
        }
        assertThat(sender.getUnacknowledgedBytes()).isGreaterThan(9 << 20);
        assertThat(sender.getUnacknowledgedBytes() - source.getDisk().getUsedBytes())
                .isLessThan(4 << 20);
        futures.removeLast().cancel(false);

        cluster.world.runFor(10 * SECOND);
        cluster.network.heal();
        futures.forEach(cluster::await);

        cluster.awaitConvergence(990_000);
        assertThat(ViewReads.readRows(cluster.findView("r02-n01"), BEGINNING, END)
                        .rowCount())
                .isEqualTo(990_000);
        assertThat(sender.getUnacknowledgedBytes()).isZero();
        assertThat(source.getDisk().listFiles()).isEmpty();
    }

    private static Batch replaceColumn(Batch rows, int index, Column column) {
        Column[] columns = rows.columns().clone();
        columns[index] = column;
        return new Batch(rows.rowCount(), rows.times(), columns);
    }

    private List<ClusterStatus.StreamStatus> listStatuses() {
        return cluster.await(cluster.getAdministration().fetchTableStatus(TABLE))
                .streams();
    }

    private void send(List<String> streams, long from, long to, Batch rows) {
        cluster.await(sender.send(streams, from, to, rows));
    }

    private void verifyRefusal(List<String> streams, long from, long to, Batch rows, Code code, String text) {
        assertThatThrownBy(() -> send(streams, from, to, rows))
                .isInstanceOfSatisfying(
                        AustralisException.class,
                        error -> assertThat(error.code()).isEqualTo(code))
                .hasMessageContaining(text);
    }

    private void verifyCommittedRows(long frontier, Batch expected) {
        cluster.world.runFor(SECOND);
        for (String member : cluster.getEntry().members()) {
            assertThat(cluster.getCommittedFrontier(member)).isEqualTo(frontier);
            assertThat(formatRows(ViewReads.readRows(cluster.findView(member), BEGINNING, END)))
                    .isEqualTo(formatRows(expected));
        }
    }
}

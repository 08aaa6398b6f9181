package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.TestSite.TICK;
import static org.australis.ingest.TestSite.buildRows;

import java.util.List;
import java.util.Map;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.testkit.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Segments that overlap rows which the retention has removed. */
class TrimmedResendTest {
    private static final String ACKNOWLEDGED = "acknowledged";

    private final IngestCluster cluster = new IngestCluster(1, 2, 4, Map.of("retention", "5s"));
    private final TestSite site = cluster.startSite();

    @BeforeEach
    void trimTheFirstSeconds() {
        cluster.getEntry().members().forEach(node -> cluster.findView(node).setConsumerFloor(END));
        cluster.world.runFor(40 * SECOND);
        assertThat(cluster.findView(cluster.getMember(0).getName()).getRetainedFrom())
                .isGreaterThan(20 * SECOND);
    }

    @Test
    void restartedSourceThatResendsEverythingIsAcknowledged() {
        long restartTime = cluster.world.getTime();
        TestSite restarted = new TestSite(cluster, 0, IngestCluster.HOME, 0);
        site.finish();

        restarted.start();
        cluster.world.runFor(5 * SECOND);
        restarted.finish();

        assertThat(restarted.getBoundary()).isGreaterThan(restartTime);
        for (long tick = 0; tick < restarted.getBoundary() / TICK; tick++) {
            assertThat(restarted.isAcknowledged(tick)).as("tick %d", tick).isTrue();
        }
    }

    @Test
    void identicalRowsAreAcknowledgedAlsoWhenJoinedAndAfterAPowerLoss() {
        site.finish();
        cluster.world.runFor(SECOND);
        cluster.getEntry()
                .members()
                .forEach(node -> cluster.world.getProcess(node).powerOff());
        cluster.getEntry()
                .members()
                .forEach(node -> cluster.world.getProcess(node).restart());

        assertThat(send(10 * SECOND, 12 * SECOND, site.generateRows(10 * SECOND, 12 * SECOND)))
                .isEqualTo(ACKNOWLEDGED);
        assertThat(send(BEGINNING, site.getBoundary(), site.generateRows(0, site.getBoundary())))
                .isEqualTo(ACKNOWLEDGED);
    }

    @Test
    void otherRowsAreAConflict() {
        Batch rows = site.generateRows(SECOND, SECOND + TICK);

        for (Batch other : List.of(
                Batch.EMPTY,
                rows.slice(SECOND, SECOND + 1),
                Batch.concatenate(List.of(rows, rows)),
                buildRows(SECOND, 0, 0, 77))) {
            assertThat(send(SECOND, SECOND + TICK, other))
                    .startsWith("CONFLICT")
                    .contains("other rows");
        }
    }

    @Test
    void rowsThatCannotBeComparedAreNotAcknowledgedButTheNewPartIsCommitted() {
        site.finish();
        long end = site.getBoundary();
        long from = SECOND + TICK / 2;
        Batch committedRows = site.generateRows(SECOND, end).slice(from, end);
        Batch newRow = buildRows(end, 0, 0, 5);

        assertThat(send(from, end + 1, Batch.concatenate(List.of(committedRows, buildRows(end - 1, 0, 0, 5), newRow))))
                .startsWith("CONFLICT");
        assertThat(cluster.getCommittedFrontier(cluster.getMember(0).getName())).isEqualTo(end);

        assertThat(send(from, end + 1, Batch.concatenate(List.of(committedRows, newRow))))
                .startsWith("TRIMMED")
                .contains("continue at its end");
        cluster.awaitConvergence(end + 1);
        assertThat(TestSite.formatRows(
                        ViewReads.readRows(cluster.findView(cluster.getMember(2).getName()), end, END)))
                .isEqualTo(TestSite.formatRows(newRow));
    }

    @Test
    void primaryWithoutIntactDigestsAcknowledgesNothing() {
        site.finish();
        cluster.world.runFor(5 * SECOND);
        cluster.getMember(0).getDisk().listFiles().stream()
                .filter(path -> path.contains("/digests/"))
                .forEach(cluster.getMember(0).getDisk()::corruptFile);

        assertThat(send(SECOND, SECOND + TICK, site.generateRows(SECOND, SECOND + TICK)))
                .startsWith("TRIMMED");
        assertThat(send(SECOND, SECOND + TICK, Batch.EMPTY)).startsWith("TRIMMED");
    }

    @Test
    @ExpectedToFail(value = "U59", withExceptions = AssertionError.class)
    void segmentThatItsSourceHadJoinedWithOthersIsAcknowledged() {
        long outageStart = site.getBoundary();
        SimulatedNetwork.Split split = cluster.network.isolate(site.endpoint.name());
        cluster.world.runFor(5 * SECOND);
        cluster.network.heal(split);
        cluster.world.runFor(40 * SECOND);

        long from = outageStart + SECOND;
        assertThat(send(from, from + TICK, site.generateRows(from, from + TICK)))
                .isEqualTo(ACKNOWLEDGED);
    }

    /** Returns {@link #ACKNOWLEDGED}, or the error's code and message. */
    private String send(long from, long to, Batch rows) {
        return cluster.await(site.sender
                .send(IngestCluster.listStreamNames(0), from, to, rows)
                .handle((_, error) -> error == null
                        ? ACKNOWLEDGED
                        : Futures.unwrapError(error).code() + " "
                                + Futures.unwrapError(error).getMessage()));
    }
}

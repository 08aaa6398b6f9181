package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.MARKERS;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.TrimSuspensionEntry;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replaces a failed query by SQL over a table whose rows are before the trim limit, and held only by another query. */
class ExpiredInputTest extends FailingQueryFixture {
    private static final int MARKER_COUNT = 1800;
    private static final String MARKER_REPLACEMENT = REPLACEMENT.replace("readings", MARKERS);

    @BeforeEach
    void failQueryAndExpireMarkers() {
        failQuery();
        script.createStream(MARKERS, 2);
        script.createQuery("blocked", "start = 'earliest'", PAIRS.replace("readings b", "markers b"));
        for (int second = 0; second < MARKER_COUNT; second += 60) {
            script.commitSegment(
                    2,
                    second,
                    second + 60,
                    IntStream.range(second, second + 60)
                            .mapToObj(time -> new Reading(time, time))
                            .toArray(Reading[]::new));
            script.world.runFor(2 * SECOND);
        }
        assertThat(TrimLimitEntry.findLimit(script.cluster.getCatalog(), MARKERS))
                .isGreaterThan(600 * SECOND);
    }

    @Test
    void inputThatIsReleasedDuringTheStatementIsKept() {
        script.cluster.await(releaseInputDuringReplacement(20 * SECOND));

        RecordReader reader = script.subscribe("q", BEGINNING);
        script.waitUntilStable(reader, MARKER_COUNT);
        assertThat(reader.getStableRows()).hasSize(MARKER_COUNT);
        assertThat(script.cluster.getCatalog().list(TrimSuspensionEntry.KIND)).isEmpty();
    }

    @Test
    void statementThatOutlastsItsSuspensionDoesNotCommit() {
        CompletableFuture<?> replacement = releaseInputDuringReplacement(60 * SECOND);
        script.world.runFor(20 * SECOND);

        assertThat(replacement).isCompletedExceptionally();
        assertThat(script.showQueries()).extracting(row -> row.get(1)).containsExactly("running", "failed");
        assertThat(script.cluster.getCatalog().list(TrimSuspensionEntry.KIND)).isEmpty();
        assertThatThrownBy(() -> script.cluster.executeSql(MARKER_REPLACEMENT))
                .hasMessageContaining("accept the gap with start");
    }

    /** Pauses the coordinator after it has asked the partitions, while it waits for the status of a paused replica. */
    private CompletableFuture<?> releaseInputDuringReplacement(long pauseNanos) {
        SimulatedProcess coordinator = script.world.getProcess(
                script.cluster.getConfig().catalogVoters().getFirst());
        SimulatedProcess replica = script.world.getProcess(listReplicas().getLast());
        replica.pause();
        CompletableFuture<?> replacement = script.cluster.getAdmin().executeSql(MARKER_REPLACEMENT);
        script.world.runFor(5 * SECOND / 2);
        assertThat(replacement).isNotDone();
        coordinator.pause();
        replica.resume();
        script.world.schedule(pauseNanos, coordinator::resume);
        script.commitSegment(1, nextSecond, MARKER_COUNT);
        script.world.runUntil(() -> !coordinator.isPaused(), pauseNanos);
        return replacement;
    }
}

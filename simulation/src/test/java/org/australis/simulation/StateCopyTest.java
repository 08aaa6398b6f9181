package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.australis.core.io.Capacities;
import org.australis.core.io.HeapBudget;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica with an empty disk copies four states of 5 MB from its peer, over a slow link. Their input is trimmed. */
class StateCopyTest {
    private static final int QUERY_COUNT = 4;
    /** The states, the quota of their copies, and the messages in flight. */
    private static final long MAX_HEAP_BYTES =
            20_000_000 + QuotaFixture.HEAP_BYTES / 4 + Capacities.DEFAULT.creditBytes();

    private final QuotaFixture fixture = new QuotaFixture(", retention = '1s'");
    private final ScriptedCluster script = fixture.script;
    private final List<String> replicas = createQueries();
    private final String peer = replicas.getFirst();
    private final String emptyNode = replicas.getLast();
    private final SimulatedProcess emptyProcess = script.world.getProcess(emptyNode);

    @BeforeEach
    void startEmptyReplica() {
        fixture.sendLiveRows(0, 9, 500, false);
        fixture.sendLiveRows(9, 50, 0, false);
        script.world.getNetwork().setBandwidth(2_000_000);
        emptyProcess.eraseDisk();
        emptyProcess.restart();
    }

    @Test
    void copiesTakeTurnsOnBothNodes() {
        LongSummaryStatistics heapBytes = new LongSummaryStatistics();
        while (!hasCopiedAllStates()) {
            script.world.runFor(200 * MILLISECOND);
            heapBytes.accept(fixture.estimateMaxHeapBytes(List.of(peer, emptyNode)));
            assertThat(heapBytes.getCount()).isLessThan(300);
        }

        assertThat(heapBytes.getMax()).isLessThan(MAX_HEAP_BYTES);
        assertCopiesAreReleasedAndExact();
    }

    @Test
    void interruptedCopiesReleaseTheirMemoryAndFiles() {
        script.world.runUntil(this::hasDownloadFile, 30 * SECOND);
        emptyProcess.kill();
        emptyProcess.restart();
        script.world.runFor(SECOND);
        script.world.runUntil(this::hasDownloadFile, 30 * SECOND);
        script.world.getNetwork().isolate(emptyNode);
        script.world.runFor(10 * SECOND);

        assertThat(hasDownloadFile()).isFalse();
        assertThat(countCopyBytes(peer)).isZero();
        script.world.getNetwork().heal();
        script.world.runUntil(this::hasCopiedAllStates, 60 * SECOND);
        assertCopiesAreReleasedAndExact();
    }

    /** Returns the two nodes that have all replicas. */
    private List<String> createQueries() {
        for (int index = 0; index < QUERY_COUNT; index++) {
            script.cluster.executeSql(
                    "CREATE QUERY q" + index + " WITH (regions = 'r2,r3') AS " + SharedHeapTest.LAG_OF_TEXT);
            assertThat(script.cluster.listReplicas("q" + index, 0))
                    .hasSize(2)
                    .hasSameElementsAs(script.cluster.listReplicas("q0", 0));
        }
        return script.cluster.listReplicas("q0", 0);
    }

    private void assertCopiesAreReleasedAndExact() {
        script.world.runFor(15 * SECOND);
        assertThat(countCopyBytes(peer) + countCopyBytes(emptyNode)).isZero();
        assertThat(hasDownloadFile()).isFalse();

        script.world.getProcess(peer).kill();
        List<RecordReader> readers = IntStream.range(0, QUERY_COUNT)
                .mapToObj(index -> script.subscribe("q" + index, 50 * SECOND))
                .toList();
        script.commitSegment(1, 50, 51, new Reading(50, 0), new Reading(50, 4_499), new Reading(50, 4_500));
        script.commitSegment(2, 50, 51);
        for (RecordReader reader : readers) {
            script.waitUntilStable(reader, 51);
            assertThat(reader.formatStableValues()).containsExactlyInAnyOrder("[1000]", "[1000]", "[null]");
        }
    }

    private boolean hasCopiedAllStates() {
        return script.cluster.getNode(emptyNode).listFragmentStatuses().stream()
                        .filter(fragment ->
                                fragment.stableFrontier() == 50 * SECOND && fragment.stateBytes() > 4_000_000)
                        .count()
                == QUERY_COUNT;
    }

    private boolean hasDownloadFile() {
        return emptyProcess.getDisk().listFiles().stream().anyMatch(path -> path.endsWith("download.tmp"));
    }

    private long countCopyBytes(String node) {
        return script.cluster.getEndpoint(node).heap().getBytes(HeapBudget.Holder.CHECKPOINTS);
    }
}

package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.io.Capacities;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stream 3 is silent, so nothing is trimmed, while streams 1 and 2 send more than the disks can hold. */
class DiskShortageTest {
    private static final long FULL_BYTES = 64 << 20;
    private static final long LOW_BYTES = 256 << 20;
    private static final long HEADROOM_BYTES = 200 << 10;
    private static final int ROWS_PER_SECOND = 400;
    private static final int SILENCE_END = 120;

    private final ScriptedCluster script = new ScriptedCluster(
            1,
            new Topology(3, 3, 1),
            new Capacities(16_384, 64 << 10, 16 << 10, 16 << 10, 96 << 20, Capacities.DEFAULT.heapBytes()),
            ", retention = '5s'");
    private final List<CompletableFuture<?>> acknowledgements = new ArrayList<>();
    private RecordReader reader;
    private int nextSecond;

    @BeforeEach
    void startQuery() {
        IntStream.rangeClosed(1, 3).forEach(stream -> script.createStream(READINGS, stream));
        reader =
                script.createQuery("q", "regions = 'r1,r2'", "SELECT stream_id, amount FROM readings WHERE amount < 0");
        sendSeconds(5, 1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(longs = {LOW_BYTES, FULL_BYTES})
    void liveRowsContinueAndTheReturningStreamUnblocksTheLogs(long thresholdBytes) {
        List<List<String>> members = listMembers();
        script.listNodeNames().forEach(node -> limitDisk(node, thresholdBytes + HEADROOM_BYTES));

        while (nextSecond < SILENCE_END) {
            sendSeconds(1, 1, 2);
            if (nextSecond > 10) {
                assertThat(reader.getTentativeRows())
                        .filteredOn(row -> row.time() == (nextSecond - 3) * SECOND)
                        .hasSize(2);
            }
        }
        assertThat(acknowledgements.getLast()).isNotDone();
        assertThat(listMembers()).isEqualTo(members);
        ClusterStatus.DiskStatus disk =
                script.cluster.getNode(members.getFirst().getFirst()).describeDisk();
        assertThat(disk.secondsUntilFull()).isZero();

        script.commitSegment(3, 5, SILENCE_END);
        sendSeconds(60, 1, 2, 3);
        // A disk that other files keep nearly full lets the streams advance only in lockstep.
        script.world.runUntil(
                () -> acknowledgements.stream().allMatch(CompletableFuture::isDone),
                (thresholdBytes == LOW_BYTES ? 40 : 400) * SECOND);
        script.waitUntilStable(reader, nextSecond);

        assertThat(acknowledgements).noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(reader.getStableRows()).hasSize(acknowledgements.size());
        assertThat(script.listNodeNames()).noneMatch(node -> getDisk(node).hasRefusedAppend());
    }

    @Test
    @ExpectedToFail(value = "N4300", withExceptions = AssertionError.class)
    void backlogThatIsResentNewestFirstIsStored() {
        script.listNodeNames().forEach(node -> limitDisk(node, LOW_BYTES + HEADROOM_BYTES));
        script.commitSegment(2, 5, SILENCE_END);
        script.commitSegment(3, 5, SILENCE_END);
        script.startSource(READINGS, 1, "forwarder").failWithoutSpace();

        for (int second = SILENCE_END - 1; second >= 5; second--) {
            CompletableFuture<?> acknowledgement = sendSecond(1, second);
            script.world.runUntil(acknowledgement::isDone, 10 * SECOND);
            assertThat(acknowledgement).isCompleted();
        }
    }

    @Test
    void memberWithoutSpaceIsReplacedByANodeWithRoomForTheLog() {
        String member = script.cluster.listMembers(READINGS, "r1").get(1);
        limitDisk(member, LOW_BYTES + HEADROOM_BYTES);

        sendSeconds(SILENCE_END, 1, 2);

        assertThat(script.cluster.listMembers(READINGS, "r1")).hasSize(3).doesNotContain(member);
        assertThat(acknowledgements.getLast()).isCompleted();
    }

    @Test
    void statusGivesTheTimeUntilADiskIsFullAndTheQueryThatPreventsTrimming() {
        String member = script.cluster.listMembers(READINGS, "r1").getFirst();
        limitDisk(member, LOW_BYTES + 10 * HEADROOM_BYTES);
        // The restart discards the samples of the unlimited disk.
        script.world.getProcess(member).restart();
        long usedBytes = getDisk(member).getUsedBytes();

        sendSeconds(100, 1);

        long growthBytes = getDisk(member).getUsedBytes() - usedBytes;
        ClusterStatus.DiskStatus disk = script
                .cluster
                .await(script.cluster.getAdmin().getStatus(""))
                .nodes()
                .stream()
                .filter(node -> node.name().equals(member))
                .findFirst()
                .orElseThrow()
                .disk();
        assertThat(disk.secondsUntilFull())
                .isCloseTo(100 * (10 * HEADROOM_BYTES - growthBytes) / growthBytes, withinPercentage(20));
        assertThat(disk.trimHolds())
                .extracting(ClusterStatus.TrimHold::region, ClusterStatus.TrimHold::holder)
                .containsExactly(tuple("r1", "query q"));
    }

    @Test
    void forwardedSegmentFailsAtOnceAndStillReachesTentativeOutput() {
        script.listNodeNames().forEach(node -> limitDisk(node, FULL_BYTES - HEADROOM_BYTES));
        script.startSource(READINGS, 1, "forwarder").failWithoutSpace();

        sendSeconds(10, 1);

        assertThatThrownBy(() -> acknowledgements.getLast().getNow(null))
                .hasMessageContaining("the segment was not stored");
        assertThat(reader.getTentativeRows()).anyMatch(row -> row.time() == (nextSecond - 3) * SECOND);
    }

    private List<List<String>> listMembers() {
        return Stream.of("r1", "r2", "r3")
                .map(region -> script.cluster.listMembers(READINGS, region))
                .toList();
    }

    private SimulatedDisk getDisk(String node) {
        return script.world.getProcess(node).getDisk();
    }

    private void limitDisk(String node, long usableBytes) {
        getDisk(node).setCapacity(getDisk(node).getUsedBytes() + usableBytes);
    }

    private void sendSeconds(int count, int... streams) {
        for (int end = nextSecond + count; nextSecond < end; nextSecond++) {
            for (int stream : streams) {
                acknowledgements.add(sendSecond(stream, nextSecond));
            }
            script.world.runFor(SECOND);
        }
    }

    /** The query selects one row of the segment. */
    private CompletableFuture<?> sendSecond(int stream, int second) {
        return script.sendSegment(
                stream,
                second,
                second + 1,
                IntStream.range(0, ROWS_PER_SECOND)
                        .mapToObj(index ->
                                new ScriptedCluster.Reading(second, index == 0 ? -1 : Math.sqrt(second + index)))
                        .toArray(ScriptedCluster.Reading[]::new));
    }
}

package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedHost;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The priority and the cost of commits. A segment is transmitted four times: by the source to both home members,
 * and by the primary to two backups.
 */
class IngestCommitPathTest {
    private static final long FRESHNESS_BOUND = 300 * MILLISECOND;
    /** Allows for headers, heartbeats and the segments of the second in which a fault begins or ends. */
    private static final double MAX_TRANSMISSION_COUNT = 4.3;

    private static final int ROWS_PER_SEGMENT = 4000;

    private final IngestCluster cluster = new IngestCluster(1);
    private final TestSite site = cluster.createSite(0, HOME);
    private long nextTick;
    private long inputBytes;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsABacklogWhileBackgroundTasksStarve(boolean isRegionCutOff) {
        startSource();
        cluster.network.isolate(isRegionCutOff ? HOME : site.endpoint.name());
        cluster.world.runFor(15 * SECOND);
        listMembers().forEach(member -> member.delayBackground(600 * SECOND));
        cluster.network.heal();

        assertThat(measureCommitNanos()).isLessThan(5 * SECOND);
    }

    @Test
    void transmitsEachSegmentAtMostFourTimesWhileABacklogCommitsOverASlowLink() {
        startSource();
        cluster.network.isolate(site.endpoint.name());
        cluster.world.runFor(10 * SECOND);
        cluster.network.setBandwidth(4_000_000);
        cluster.network.heal();
        cluster.world.runFor(2 * SECOND);
        List<FreshnessProbe> probes = createProbes();
        long startBytes = cluster.network.getByteCount();
        long startAcknowledgedBytes = getAcknowledgedBytes();

        measureCommitNanos();

        probes.forEach(probe -> probe.verify(FRESHNESS_BOUND));
        assertThat((double) (cluster.network.getByteCount() - startBytes)
                        / (getAcknowledgedBytes() - startAcknowledgedBytes))
                .isLessThan(MAX_TRANSMISSION_COUNT);
    }

    @Test
    void stalledSyncsDelayNoLiveRowsAndAddNoTransmissions() {
        startSource();
        List<FreshnessProbe> probes = createProbes();
        listMembers().forEach(member -> member.getDisk().hangSyncs());

        assertThat(measureTransmissionCount(15 * SECOND)).isLessThan(MAX_TRANSMISSION_COUNT);

        probes.forEach(probe -> probe.verify(FRESHNESS_BOUND));
        listMembers().forEach(member -> member.getDisk().releaseSyncs());
        assertThat(measureCommitNanos()).isLessThan(SECOND);
    }

    @Test
    void lateReceiptsAddNoTransmissions() {
        startSource();
        cluster.network.setExtraDelay(site.endpoint.name(), 100 * MILLISECOND);
        cluster.world.runFor(SECOND);
        cluster.network.setExtraDelay(site.endpoint.name(), 200 * MILLISECOND);

        assertThat(measureTransmissionCount(3 * SECOND)).isLessThan(MAX_TRANSMISSION_COUNT);
    }

    @Test
    void logsABoundedBacklogWhileNothingCommits() {
        startSource();
        cluster.network.isolate(site.endpoint.name());
        cluster.world.runFor(15 * SECOND);
        listMembers().forEach(member -> member.getDisk().hangSyncs());
        long startBytes = cluster.network.getByteCount();
        long backlogBytes = site.sender.getUnacknowledgedBytes();
        long startInputBytes = inputBytes;
        cluster.network.heal();
        cluster.world.runFor(2 * SECOND);
        List<FreshnessProbe> probes = createProbes();
        cluster.world.runFor(3 * SECOND);

        long liveBytes = 4 * (inputBytes - startInputBytes);
        assertThat(cluster.network.getByteCount() - startBytes - liveBytes).isLessThan(backlogBytes);
        probes.forEach(probe -> probe.verify(FRESHNESS_BOUND));
        listMembers().forEach(member -> member.getDisk().releaseSyncs());
        assertThat(measureCommitNanos()).isLessThan(5 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"true, 1000", "false, 4500"})
    void commitsTheBacklogOfAMinuteAtLinkSpeed(boolean isRegionCutOff, int maxMillis) {
        startSource();
        cluster.network.isolate(isRegionCutOff ? HOME : site.endpoint.name());
        cluster.world.runFor(60 * SECOND);
        cluster.network.heal();

        assertThat(measureCommitNanos()).isLessThan(maxMillis * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backlogDelaysNoLiveRowAtAHomeMemberWithASlowCpu(boolean isRegionCutOff) {
        for (SimulatedProcess member : listMembers()) {
            SimulatedHost host = cluster.world.createHost(1);
            host.setSlowdown(10);
            member.assignHost(host);
        }
        startSource();
        cluster.network.isolate(isRegionCutOff ? HOME : site.endpoint.name());
        cluster.world.runFor((isRegionCutOff ? 20 : 45) * SECOND);
        cluster.network.heal();
        cluster.world.runFor(isRegionCutOff ? 0 : 2 * SECOND);
        List<FreshnessProbe> probes = List.of(
                new FreshnessProbe(cluster, cluster.getMember(0).getName()),
                new FreshnessProbe(cluster, cluster.getMember(1).getName()));

        measureCommitNanos();
        probes.forEach(probe -> probe.verify(FRESHNESS_BOUND));
    }

    /** N816: the queries keep the loops saturated for as long as the backlog leaves a hole in their input. */
    @ParameterizedTest
    @CsvSource({"10, 12", "40, 45"})
    void commitsTheBacklogOfASourceWhileAllLoopsAreSaturated(int maxStepCount, int maxSeconds) {
        SplittableRandom random = cluster.world.createRandom();
        listMembers().forEach(member -> member.assignHost(cluster.world.createHost(1)));
        startSource();
        cluster.network.isolate(site.endpoint.name());
        cluster.world.runFor(30 * SECOND);
        listMembers()
                .forEach(member -> IngestCluster.saturateLoop(member, () -> random.nextInt(maxStepCount), () -> false));
        cluster.network.heal();
        long healTime = cluster.world.getTime();

        String primary = cluster.getMember(0).getName();
        cluster.world.runUntil(() -> cluster.getCommittedFrontier(primary) > healTime, maxSeconds * SECOND);
    }

    @Test
    void primaryReadsAWholeCreditPerPollOnlyFromAFewSources() {
        startSource();
        List<TestSite> laterSites = IntStream.rangeClosed(1, 7)
                .mapToObj(index -> cluster.createSite(index, HOME))
                .toList();
        for (TestSite laterSite : laterSites) {
            laterSite.start();
            cluster.world.runFor(500 * MILLISECOND);
        }

        int creditBytes = site.endpoint.capacities().creditBytes();
        String primary = cluster.getMember(0).getName();
        assertThat(cluster.network.getReadLimit(primary, site.endpoint.name())).isEqualTo(creditBytes);
        assertThat(cluster.network.getReadLimit(
                        primary, laterSites.getLast().endpoint.name()))
                .isEqualTo(creditBytes / 2);
    }

    /** Sends about 1 MB/s and runs until that is steady. */
    private void startSource() {
        site.endpoint.scheduler().scheduleRepeatedly(TestSite.TICK, () -> {
            while ((nextTick + 1) * TestSite.TICK <= cluster.world.getTime()) {
                sendSegment(nextTick++);
            }
        });
        cluster.world.runFor(2 * SECOND);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The tests read the sender's unacknowledged bytes.
    private void sendSegment(long tick) {
        long from = tick * TestSite.TICK;
        long[] values = new long[4 * ROWS_PER_SEGMENT];
        for (int row = 0; row < ROWS_PER_SEGMENT; row++) {
            values[4 * row] = from + row * (TestSite.TICK / ROWS_PER_SEGMENT);
            values[4 * row + 3] = RowHash.mix(from + row);
        }
        Batch rows = TestSite.buildRows(values);
        long previousBytes = site.sender.getUnacknowledgedBytes();
        site.sender.send(
                IngestCluster.listStreamNames(0), tick == 0 ? Timestamps.BEGINNING : from, from + TestSite.TICK, rows);
        inputBytes += site.sender.getUnacknowledgedBytes() - previousBytes;
    }

    private long getAcknowledgedBytes() {
        return inputBytes - site.sender.getUnacknowledgedBytes();
    }

    /** Runs until the primary has committed all but the last second, and returns the duration. */
    private long measureCommitNanos() {
        long startTime = cluster.world.getTime();
        String primary = cluster.getMember(0).getName();
        cluster.world.runUntil(
                () -> cluster.getCommittedFrontier(primary) > cluster.world.getTime() - SECOND, 30 * SECOND);
        return cluster.world.getTime() - startTime;
    }

    /** Runs for {@code durationNanos}, and returns the bytes on all links per byte of input. */
    private double measureTransmissionCount(long durationNanos) {
        long startBytes = cluster.network.getByteCount();
        long startInputBytes = inputBytes;
        cluster.world.runFor(durationNanos);
        return (double) (cluster.network.getByteCount() - startBytes) / (inputBytes - startInputBytes);
    }

    private List<SimulatedProcess> listMembers() {
        return IntStream.range(0, 3).mapToObj(cluster::getMember).toList();
    }

    private List<FreshnessProbe> createProbes() {
        return cluster.getEntry().members().stream()
                .map(member -> new FreshnessProbe(cluster, member))
                .toList();
    }
}

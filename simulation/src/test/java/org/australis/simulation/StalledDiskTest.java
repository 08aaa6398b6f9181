package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** An event loop reads bytes that have left its memory only after a prefetch, since a stalled disk would block it. */
class StalledDiskTest {
    /** Small files, so that the logs have many that are sealed. */
    private static final Capacities CAPACITIES = new Capacities(16, 4 << 20, 1 << 10, 4 << 10, 96 << 20, 1L << 30);
    /** For how long a node with a heap of 256 MiB keeps written bytes in memory, at 1.7 MB/s. */
    private static final long CACHE_NANOS = 4 * SECOND;

    @Test
    void liveOutputAndScrubsReadNothingFromAStalledDisk() {
        Simulation simulation = startSimulation(Timestamps.END);

        listDisks(simulation).forEach(SimulatedDisk::hangSyncs);
        simulation.runFor(30 * SECOND);

        assertNoBlockingRead(simulation);
        simulation.verify();
    }

    @Test
    void fetchesOfOldOutputWaitForAStalledDiskOffTheLoop() {
        Simulation simulation = startSimulation(Timestamps.END);
        simulation.createQuery(QuerySpec.of(QueryTemplate.HOP, "start = 'earliest'"));
        RecordReader reader = new RecordReader(
                simulation.getCluster().createClient("reader", "r1"), Scenarios.EVENTS.name(), Timestamps.BEGINNING);

        listDisks(simulation).forEach(SimulatedDisk::hangSyncs);
        simulation.runFor(10 * SECOND);
        long stallEndTime = simulation.getEventTime();
        listDisks(simulation).forEach(SimulatedDisk::releaseSyncs);
        simulation.runFor(5 * SECOND);

        assertNoBlockingRead(simulation);
        assertThat(reader.getFrontier()).isGreaterThan(stallEndTime);
        simulation.verify();
    }

    @Test
    void congestedDiskGetsNoSpooledInputAndDelaysNoRow() {
        Simulation simulation = startSimulation(Timestamps.END);
        simulation.createQuery(Scenarios.PIPELINE);
        listDisks(simulation).forEach(SimulatedDisk::hangSyncs);
        simulation.runFor(5 * SECOND);
        long spooledBytes = countSpooledBytes(simulation);

        listDisks(simulation).forEach(disk -> disk.setCongested(true));
        simulation.runFor(20 * SECOND);

        assertThat(countSpooledBytes(simulation)).isLessThanOrEqualTo(spooledBytes * 5 / 4);
        listDisks(simulation).forEach(disk -> disk.setCongested(false));
        listDisks(simulation).forEach(SimulatedDisk::releaseSyncs);
        simulation.runFor(10 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    @Test
    void trimmingPrefetchesTheIndexesOfItsChunks() {
        Simulation simulation = startSimulation(40 * SECOND);
        List<String> oldChunks = listChunks(simulation);

        simulation.runFor(20 * SECOND);

        assertNoBlockingRead(simulation);
        assertThat(listChunks(simulation)).doesNotContain(oldChunks.getFirst());
        simulation.verify();
    }

    private static Simulation startSimulation(long retentionNanos) {
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(CAPACITIES);
        Simulation simulation = new Simulation(
                world,
                Scenarios.THREE_REGIONS,
                List.of(Scenarios.EVENTS, Scenarios.TUMBLE),
                Scenarios.THREE_REGIONS.getSiteCount(),
                retentionNanos);
        simulation.runFor(30 * SECOND);
        listDisks(simulation).forEach(SimulatedDisk::evictCachedBytes);
        simulation.runFor(CACHE_NANOS);
        listDisks(simulation).forEach(SimulatedDisk::takeBlockingReads);
        return simulation;
    }

    private static List<SimulatedDisk> listDisks(Simulation simulation) {
        return simulation.getCluster().getConfig().nodes().stream()
                .map(node -> Scenarios.getNode(simulation, node.name()).getDisk())
                .toList();
    }

    private static List<String> listChunks(Simulation simulation) {
        String member =
                simulation.getCluster().listMembers(InputData.EVENTS, "r1").getFirst();
        return Scenarios.getNode(simulation, member).getDisk().listFiles().stream()
                .filter(path -> path.contains(InputData.EVENTS + "@r1/") && path.contains("/log/"))
                .toList();
    }

    private static long countSpooledBytes(Simulation simulation) {
        return listDisks(simulation).stream()
                .flatMapToLong(disk -> disk.listFiles().stream()
                        .filter(path -> path.contains("/spool/") && path.contains("/tentative/"))
                        .mapToLong(disk::getFileSize))
                .sum();
    }

    private static void assertNoBlockingRead(Simulation simulation) {
        for (SimulatedDisk disk : listDisks(simulation)) {
            assertThat(disk.takeBlockingReads().stream().findFirst().orElse(null))
                    .doesNotThrowAnyException();
        }
    }
}

package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.EVENTS;
import static org.australis.simulation.Scenarios.PIPELINE;
import static org.australis.simulation.Scenarios.THREE_REGIONS;
import static org.australis.simulation.Scenarios.TUMBLE;
import static org.australis.simulation.Scenarios.getNode;

import java.util.List;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** Tables with a retention of 10 s, so that a replica which falls behind cannot recompute its state from the start. */
class RetentionTest {
    private static final long RETENTION_NANOS = 10 * SECOND;

    @Test
    void ingestLogsStopGrowing() {
        Simulation simulation = startSimulation(1, EVENTS, PIPELINE, QuerySpec.of(QueryTemplate.LEFT_JOIN));
        long peakChunkCount = measurePeakChunkCount(simulation, 60);
        long versionChunkCount = countChunks(simulation, true);
        assertThat(measurePeakChunkCount(simulation, 120)).isLessThan(peakChunkCount * 9 / 8);
        // The table of versions keeps every row. Its growth is linear, up to one open chunk on each of three members.
        assertThat(countChunks(simulation, true)).isLessThanOrEqualTo(3 * versionChunkCount + 3);
        simulation.verify();
    }

    @Test
    void trimmingFollowsAChangedRetention() {
        Simulation simulation = startSimulation(8, TUMBLE);
        SimulatedCluster cluster = simulation.getCluster();
        cluster.executeSql("ALTER TABLE " + InputData.EVENTS + " SET (retention = 'unlimited')");
        long peakChunkCount = measurePeakChunkCount(simulation, 90);
        assertThat(TrimLimitEntry.findLimit(cluster.getCatalog(), InputData.EVENTS))
                .isEqualTo(Timestamps.BEGINNING);

        cluster.executeSql("ALTER TABLE " + InputData.EVENTS + " SET (retention = '10s')");
        long changeTime = simulation.getEventTime();
        simulation.runFor(30 * SECOND);
        assertThat(TrimLimitEntry.findLimit(cluster.getCatalog(), InputData.EVENTS))
                .isGreaterThan(changeTime);
        assertThat(countChunks(simulation, false)).isLessThan(peakChunkCount);
        simulation.verify();
    }

    @Test
    void queryThatIsCreatedWhileARegionIsCutOffSkipsNoInput() {
        Simulation simulation =
                new Simulation(new SimulatedWorld(2), new Topology(4, 2, 1), List.of(), 4, RETENTION_NANOS);
        simulation.runFor(40 * SECOND);
        // Its remote member stays with it, so the region goes on committing and its retention keeps expiring.
        String remoteMember =
                simulation.getCluster().listMembers(InputData.EVENTS, "r4").getLast();
        simulation.getNetwork().isolate("r4", remoteMember);
        simulation.runFor(5 * SECOND);
        simulation.createQuery(QuerySpec.of(QueryTemplate.OVER, "start = 'earliest'", "regions = 'r1,r2'"));
        simulation.createQuery(QuerySpec.of(QueryTemplate.ANTI_JOIN, "regions = 'r1,r2'"));
        long expiredTime = simulation.getEventTime() - 30 * SECOND;
        assertThatThrownBy(() -> simulation.createQuery(
                        QuerySpec.of(QueryTemplate.ALL_EVENTS, "start = '" + Timestamps.format(expiredTime) + "'")))
                .hasStackTraceContaining("before the retained input");
        simulation.runFor(60 * SECOND);
        assertThat(simulation.getSource(3).getOutstandingCount()).isLessThan(10);
        simulation.verify();
    }

    @Test
    void inputIsKeptWhileEveryReplicaOfItsQueryIsDown() {
        QuerySpec query = QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r4,r5'");
        Simulation simulation =
                new Simulation(new SimulatedWorld(8), new Topology(5, 3, 1), List.of(query), 5, RETENTION_NANOS);
        simulation.runFor(20 * SECOND);
        List<String> replicas = simulation.getCluster().listReplicas(query.name(), -1);
        replicas.forEach(replica -> getNode(simulation, replica).crash());
        simulation.runFor(4 * RETENTION_NANOS);
        replicas.forEach(replica -> getNode(simulation, replica).restart());
        simulation.runFor(20 * SECOND);
        simulation.verify();
    }

    @Test
    void replicasOfEveryStageAreWipedOneAfterTheOther() {
        Simulation simulation = startSimulation(3, PIPELINE, QuerySpec.of(QueryTemplate.SESSION));
        simulation.runFor(60 * SECOND);
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            getNode(simulation, node.name()).eraseDisk();
            getNode(simulation, node.name()).restart();
            simulation.runFor(15 * SECOND);
        }
        simulation.verify();
    }

    @Test
    void replacementHasTheWholeRecordAtTheMomentOfEviction() {
        Simulation simulation = startSimulation(4, PIPELINE, TUMBLE);
        simulation.runFor(60 * SECOND);
        List<String> replicas = listOutputReplicas(simulation);
        getNode(simulation, replicas.getFirst()).eraseDisk();
        simulation
                .getWorld()
                .runUntil(() -> !listOutputReplicas(simulation).contains(replicas.getFirst()), 150 * SECOND);
        SimulatedProcess replacement =
                getNode(simulation, listOutputReplicas(simulation).getFirst());
        assertThat(replacement.getDisk().listFiles()).anyMatch(path -> path.matches("fragments/.*/checkpoint"));
        replacement.powerOff();
        replacement.restart();
        simulation.runFor(5 * SECOND);
        getNode(simulation, replicas.getLast()).eraseDisk();
        simulation.verify();
    }

    @Test
    void lastReplicaWithTheRecordIsNotEvicted() {
        Simulation simulation = startSimulation(5, TUMBLE);
        simulation.runFor(60 * SECOND);
        List<String> replicas = simulation.getCluster().listReplicas(TUMBLE.name(), -1);
        getNode(simulation, replicas.getFirst()).powerOff();
        simulation.runFor(20 * SECOND);
        getNode(simulation, replicas.getLast()).eraseDisk();
        getNode(simulation, replicas.getLast()).restart();
        simulation.runFor(150 * SECOND);
        assertThat(simulation.getCluster().listReplicas(TUMBLE.name(), -1))
                .hasSize(3)
                .containsAll(replicas);
        simulation.verify();
    }

    @Test
    void subscriberOfAnEvictedReplicaGetsTheExactRecord() {
        Simulation simulation = startSimulation(6, PIPELINE);
        simulation.runFor(30 * SECOND);
        String replica = listOutputReplicas(simulation).getFirst();
        simulation.getNetwork().isolate(replica, "subscriber-r3");
        long splitTime = simulation.getEventTime();
        simulation.runFor(170 * SECOND);
        assertThat(listOutputReplicas(simulation)).hasSize(2).doesNotContain(replica);
        assertThat(TrimLimitEntry.findLimit(simulation.getCluster().getCatalog(), InputData.EVENTS))
                .isGreaterThan(splitTime);
        simulation.verify();
    }

    @Test
    void recordIsTrimmedToTheQueryRetention() {
        Simulation simulation = startSimulation(7);
        QuerySpec query = QuerySpec.of(QueryTemplate.TUMBLE, "retention = '20s'", "start = 'earliest'");
        simulation.getCluster().executeSql(query.formatStatement());
        long creationTime = simulation.getEventTime();
        simulation.runFor(70 * SECOND);
        for (String replica : simulation.getCluster().listReplicas(query.name(), -1)) {
            getNode(simulation, replica).eraseDisk();
            getNode(simulation, replica).restart();
            simulation.runFor(15 * SECOND);
        }
        // A replica that has lost its leases trims again once they would have expired.
        simulation.runFor(60 * SECOND);
        long now = simulation.getEventTime();
        RecordReader retained = new RecordReader(simulation, query.name(), Timestamps.BEGINNING);
        RecordReader expired = new RecordReader(simulation, query.name(), creationTime);
        simulation.runFor(5 * SECOND);
        assertThat(retained.getFrom()).isBetween(now - 35 * SECOND, now - 15 * SECOND);
        assertThat(retained.getFrontier()).isGreaterThan(now);
        retained.assertExactRows(simulation, QueryTemplate.TUMBLE);
        assertThat(expired.getFailure()).contains("is retained from");
        simulation.verify();
    }

    private static Simulation startSimulation(long seed, QuerySpec... queries) {
        return new Simulation(
                new SimulatedWorld(seed),
                THREE_REGIONS,
                List.of(queries),
                THREE_REGIONS.getSiteCount(),
                RETENTION_NANOS);
    }

    private static List<String> listOutputReplicas(Simulation simulation) {
        return simulation.getCluster().listReplicas(PIPELINE.name(), -1);
    }

    /** Runs the simulation. The count of chunks that have a retention oscillates with the phase of trimming. */
    private static long measurePeakChunkCount(Simulation simulation, int secondCount) {
        long peakCount = 0;
        for (int second = 0; second < secondCount; second++) {
            simulation.runFor(SECOND);
            peakCount = Math.max(peakCount, countChunks(simulation, false));
        }
        return peakCount;
    }

    private static long countChunks(Simulation simulation, boolean ofVersions) {
        return simulation.getWorld().listProcesses().stream()
                .flatMap(process -> process.getDisk().listFiles().stream())
                .filter(path -> path.startsWith("ingest/") && path.contains("/log/"))
                .filter(path -> path.startsWith("ingest/" + InputData.VERSIONS + "@") == ofVersions)
                .count();
    }
}

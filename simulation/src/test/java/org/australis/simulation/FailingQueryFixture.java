package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.io.Capacities;
import org.australis.protocol.admin.NodeMethods.NodeState;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;

/** A cluster with one stream, and a query that a burst of input makes fail on nodes with a small heap. */
abstract class FailingQueryFixture {
    /** Gives fragments a quota of 1 MiB. */
    static final long SMALL_HEAP_BYTES = 8 << 20;

    static final String PAIRS =
            "SELECT a.amount AS first_amount, b.amount AS second_amount FROM readings a JOIN readings b ON a.ts = b.ts";
    static final String REPLACEMENT =
            "CREATE OR REPLACE QUERY q AS SELECT amount AS first_amount, -amount AS second_amount FROM readings";
    static final String REPLACEMENT_WITH_START =
            REPLACEMENT.replaceFirst(" AS ", " WITH (start = '1970-01-01T00:00:00Z') AS ");
    /** Its pairs have one timestamp, and exceed the small quota. */
    static final int BURST_ROW_COUNT = 400;

    final ScriptedCluster script =
            new ScriptedCluster(1, new Topology(3, 4, 1), createCapacities(SMALL_HEAP_BYTES), ", retention = '600s'");
    int nextSecond;

    @BeforeEach
    void createStream() {
        script.createStream(READINGS, 1);
    }

    RecordReader createQuery(String select) {
        return script.createQuery("q", "regions = 'r2,r3'", select);
    }

    /** Returns the rows that were delivered. */
    List<Row> failQuery() {
        sendBurst();
        RecordReader reader = script.createQuery("q", "regions = 'r2,r3', start = 'earliest'", PAIRS);
        script.world.runFor(3 * SECOND);
        assertThat(reader.getFailure()).contains("memory quota");
        return reader.getStableRows();
    }

    void assertRecordEndsAfter(List<Row> expectedRows, String expectedReason) {
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(30 * SECOND);
        assertThat(reader.getStableRows()).isNotEmpty().isEqualTo(expectedRows);
        assertThat(reader.getFailure()).contains(expectedReason);
    }

    List<Row> readCompleteRecord() {
        script.world.runFor(5 * SECOND);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.waitUntilStable(reader, nextSecond);
        return reader.getStableRows();
    }

    void sendBurst() {
        sendSeconds(3);
        commitBurst();
        sendSeconds(3);
    }

    void commitBurst() {
        int second = nextSecond++;
        script.commitSegment(
                1,
                second,
                second + 1,
                IntStream.range(0, BURST_ROW_COUNT)
                        .mapToObj(row -> new Reading(second, row))
                        .toArray(Reading[]::new));
    }

    void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }

    /** Sends one row per second for three times the table's retention, and returns their count. */
    int outlastRetention() {
        for (int index = 0; index < 90; index++, nextSecond += 20) {
            script.commitSegment(
                    1,
                    nextSecond,
                    nextSecond + 20,
                    IntStream.range(nextSecond, nextSecond + 20)
                            .mapToObj(second -> new Reading(second, second))
                            .toArray(Reading[]::new));
            script.world.runFor(SECOND);
        }
        return 1800;
    }

    List<String> listReplicas() {
        return script.cluster.listReplicas("q", -1);
    }

    void drainNode(String node) {
        script.cluster.await(script.cluster.getAdmin().setNodeState(node, NodeState.DRAINING));
    }

    /** Deletes only the files of the fragments, so that the catalog and the ingest log stay available. */
    void eraseFragments(String node) {
        SimulatedProcess process = script.world.getProcess(node);
        if (!process.isRunning()) {
            process.restart();
        }
        process.getEnvironment().storage().delete("fragments");

        process.restart();
    }

    /** Damages the first block of each output file, and restarts the node. */
    void damageOutput(String node) {
        SimulatedDisk disk = script.world.getProcess(node).getDisk();
        disk.listFiles().stream()
                .filter(path -> path.contains("/output-0/stable/") && disk.getFileSize(path) > 64)
                .forEach(path -> disk.corruptFile(path, 64));
        script.world.getProcess(node).restart();
    }

    void setHeap(String node, long heapBytes) {
        SimulatedProcess process = script.world.getProcess(node);
        process.crash();
        process.setCapacities(createCapacities(heapBytes));
        process.restart();
    }

    /** All state stays on the heap, where the quotas apply. */
    static Capacities createCapacities(long heapBytes) {
        Capacities defaults = Capacities.DEFAULT;
        return new Capacities(
                defaults.stepRowCount(),
                defaults.creditBytes(),
                defaults.blockBytes(),
                8 << 10,
                defaults.spoolQuotaBytes(),
                heapBytes,
                Long.MAX_VALUE);
    }
}

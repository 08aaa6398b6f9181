package org.australis.simulation;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.io.Capacities;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.overload.HeapEstimator;
import org.australis.simulation.workload.Topology;

/** A cluster whose fragments have a memory quota of 8 MiB, with two streams of readings in region r1. */
final class QuotaFixture {
    static final long HEAP_BYTES = 64 << 20;

    final ScriptedCluster script;

    QuotaFixture() {
        this("");
    }

    /** {@code tableOptions} is empty or begins with a comma. All state stays on the heap, where the quotas apply. */
    QuotaFixture(String tableOptions) {
        this(tableOptions, Long.MAX_VALUE);
    }

    QuotaFixture(String tableOptions, long maxHeapStateBytes) {
        Capacities defaults = Capacities.DEFAULT;
        script = new ScriptedCluster(
                1,
                new Topology(3, 2, 1),
                new Capacities(
                        defaults.stepRowCount(),
                        defaults.creditBytes(),
                        defaults.blockBytes(),
                        8 << 10,
                        256 << 10,
                        HEAP_BYTES,
                        maxHeapStateBytes),
                tableOptions);
        for (int stream = 1; stream <= 2; stream++) {
            script.cluster.executeSql("CREATE STREAM '" + stream + "' INTO readings WITH (region = 'r1')");
            script.startSource(ScriptedCluster.READINGS, stream);
        }
    }

    /** Sends one segment of stream 1. The amounts are the row numbers. */
    void sendRows(int fromSecond, int toSecond, int rowsPerSecond) {
        script.commitSegment(
                1,
                fromSecond,
                toSecond,
                IntStream.range(fromSecond * rowsPerSecond, toSecond * rowsPerSecond)
                        .mapToObj(row -> new Reading(row / rowsPerSecond, row))
                        .toArray(Reading[]::new));
    }

    /** Sends rows in real time. Stream 2 sends only boundaries, or nothing. */
    void sendLiveRows(int fromSecond, int toSecond, int rowsPerSecond, boolean isOtherStreamSilent) {
        for (int second = fromSecond; second < toSecond; second++) {
            sendRows(second, second + 1, rowsPerSecond);
            if (!isOtherStreamSilent) {
                script.commitSegment(2, second, second + 1L);
            }
            script.world.runFor(SECOND);
        }
    }

    /** Returns the most heap that any node holds. */
    long estimateMaxHeapBytes() {
        return estimateMaxHeapBytes(script.listNodeNames());
    }

    long estimateMaxHeapBytes(List<String> nodeNames) {
        return nodeNames.stream()
                .mapToLong(node -> HeapEstimator.estimateBytes(script.cluster.getNode(node)).values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .max()
                .orElseThrow();
    }
}

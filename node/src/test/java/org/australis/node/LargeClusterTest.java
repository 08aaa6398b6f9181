package org.australis.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.australis.catalog.RingCluster;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.ViewEntry;
import org.junit.jupiter.api.Test;

/** The control plane of whole nodes, in clusters of up to 1,008 nodes. */
class LargeClusterTest {
    /** A multiple of the heartbeat periods of an idle link (700 ms) and of Raft, so a count does not depend on their phases. */
    private static final int MEASURED_SECONDS = 7;

    private static final class Cluster {
        final RingCluster ring;
        final Map<String, ClusterNode> nodes = new TreeMap<>();

        Cluster(int nodesPerRegion) {
            ring = new RingCluster(1, 12, nodesPerRegion);
            ring.startNodes(endpoint -> {
                ClusterNode node = new ClusterNode(endpoint);
                nodes.put(endpoint.name(), node);
                node.start();
            });
            // The connections of the start-up close after 35 s without use.
            ring.world.runFor(60 * SECOND);
        }

        /** Measures either the monitors, which ping each node of their region, or all other nodes. */
        DoubleSummaryStatistics measureFramesPerSecond(boolean ofMonitors) {
            Map<String, Long> frameCounts = new HashMap<>();
            ring.world.getNetwork().setInterceptor((sender, frame) -> {
                frameCounts.merge(sender, 1L, Long::sum);
                return frame;
            });
            ring.world.runFor(MEASURED_SECONDS * SECOND);
            return nodes.keySet().stream()
                    .filter(node -> node.endsWith("-n01") == ofMonitors)
                    .mapToDouble(node -> (double) frameCounts.getOrDefault(node, 0L) / MEASURED_SECONDS)
                    .summaryStatistics();
        }

        DoubleSummaryStatistics measureMaxima() {
            return IntStream.range(0, 6)
                    .mapToDouble(_ -> measureFramesPerSecond(false).getMax())
                    .summaryStatistics();
        }

        /** Creates a view at the last node, and returns the nodes that lack it one second later. */
        List<String> listNodesMissingChange(String view) {
            Transaction transaction = Transaction.create();
            transaction.put(ViewEntry.KIND, view, new ViewEntry(view, "SELECT 1", List.of()));
            var _ = Objects.requireNonNull(
                            nodes.get(ring.config.nodes().getLast().name()))
                    .getCatalog()
                    .submit(transaction);
            ring.world.runFor(SECOND);
            return nodes.entrySet().stream()
                    .filter(entry -> entry.getValue().getCatalog().getSnapshot().find(ViewEntry.KIND, view) == null)
                    .map(Map.Entry::getKey)
                    .toList();
        }
    }

    @Test
    void trafficPerNodeDoesNotGrowWithTheCluster() {
        DoubleSummaryStatistics small = new Cluster(12).measureFramesPerSecond(false);
        Cluster cluster = new Cluster(84);
        DoubleSummaryStatistics large = cluster.measureFramesPerSecond(false);

        assertThat(large.getAverage()).isLessThan(1.1 * small.getAverage());
        // In the large cluster, a voter is also a parent.
        assertThat(large.getMax()).isLessThan(1.5 * small.getMax());
        assertThat(cluster.measureFramesPerSecond(true).getMax()).isLessThan(small.getMax() + 2 * 84);
        assertThat(cluster.listNodesMissingChange("v")).isEmpty();
    }

    @Test
    void nodesWhoseParentsAreDownWatchAVoterUntilAParentReturns() {
        Cluster cluster = new Cluster(12);
        List<String> parents = List.of("r02-n01", "r02-n02");
        DoubleSummaryStatistics healthyMaxima = cluster.measureMaxima();
        parents.forEach(node -> cluster.ring.world.getProcess(node).powerOff());
        cluster.ring.world.runFor(6 * SECOND);
        assertThat(cluster.listNodesMissingChange("first")).isEqualTo(parents);
        parents.forEach(node -> cluster.ring.world.getProcess(node).restart());
        cluster.ring.world.runFor(50 * SECOND);
        assertThat(cluster.listNodesMissingChange("second")).isEmpty();
        DoubleSummaryStatistics maxima = cluster.measureMaxima();
        assertThat(maxima.getAverage()).isLessThan(1.05 * healthyMaxima.getAverage());
        // The mean alone would admit extra load that lasts into the first measurement.
        assertThat(maxima.getMax()).isLessThan(1.05 * healthyMaxima.getMax());
    }
}

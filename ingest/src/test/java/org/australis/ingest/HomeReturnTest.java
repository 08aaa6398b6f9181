package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Objects;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All nodes of the home region are killed, so the set moves to other regions, which copy the history slowly. */
class HomeReturnTest {
    private final IngestCluster cluster = new IngestCluster(11);
    private final SimulatedWorld world = cluster.world;
    private final TestSite site = cluster.startSite();
    private final List<String> homeNodes = List.of("r01-n01", "r01-n02", "r01-n03");

    @BeforeEach
    void moveSetAway() {
        world.runFor(200 * SECOND);
        cluster.network.setBandwidth(50_000);
        homeNodes.forEach(node -> world.getProcess(node).crash());
        world.runUntil(() -> cluster.getEntry().epoch() == 2, 20 * SECOND);
        world.runFor(SECOND);
    }

    @Test
    void setReturnsBeforeTheHistoryIsCopied() {
        homeNodes.forEach(node -> world.getProcess(node).restart());
        world.runFor(4 * SECOND);

        assertThat(cluster.getEntry().members()).containsAnyElementsOf(homeNodes);
        site.finishAndVerify();
    }

    @Test
    void regionThatIsCutOffAsItRestartsReceivesItsInput() {
        homeNodes.forEach(node -> world.getProcess(node).restart());
        cluster.network.isolate(IngestCluster.HOME);
        long splitTime = world.getTime();
        world.runFor(20 * SECOND);

        assertThat(homeNodes.stream().map(cluster::findView).filter(Objects::nonNull))
                .anyMatch(view -> view.getStreams().getFirst().getLiveFrontier() > splitTime);
    }
}

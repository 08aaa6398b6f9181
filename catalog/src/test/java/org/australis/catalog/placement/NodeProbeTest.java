package org.australis.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.RingCluster;
import org.australis.protocol.admin.AdminMethods;
import org.junit.jupiter.api.Test;

class NodeProbeTest {
    private final RingCluster ring = new RingCluster(1, 3, 1);
    private final Map<String, NodeProbe> probes = new HashMap<>();

    @Test
    void nodeWhoseAnswerIsLateIsReachableWhileItsHeartbeatsArrive() {
        ring.startNodes(endpoint -> {
            endpoint.rpc().register(AdminMethods.PING, _ -> new CompletableFuture<>());
            probes.put(endpoint.name(), new NodeProbe(endpoint));
        });
        ring.world.getProcess("r03-n01").pause();
        NodeProbe probe = Objects.requireNonNull(probes.get("r01-n01"));

        assertThat(ring.world.await(probe.findUnreachableNodes(List.of("r02-n01", "r03-n01")), 2 * SECOND))
                .containsExactly("r03-n01");
        assertThat(ring.world.await(probe.isAnyWritable(List.of("r03-n01", "r02-n01")), 4 * SECOND))
                .isTrue();
    }
}

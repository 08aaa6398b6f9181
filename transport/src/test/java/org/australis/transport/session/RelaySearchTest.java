package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.australis.core.config.ClusterConfig;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In four regions of three nodes, a1 searches for the only path to b1. No relay has a link to b1, so none offers it. */
class RelaySearchTest {
    private static final ClusterConfig CONFIG = new ClusterConfig(
            Stream.of("a", "b", "c", "d")
                    .flatMap(region -> Stream.of(1, 2, 3)
                            .map(index -> new ClusterConfig.Node(region + index, region, "localhost", 0, "")))
                    .toList(),
            List.of("a1"),
            Map.of());

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Map<String, Endpoint> endpointsByName = new HashMap<>();
    private final List<Throwable> failures = new ArrayList<>();

    private static List<String> listRelayNames() {
        return CONFIG.nodes().stream()
                .map(ClusterConfig.Node::name)
                .filter(name -> !name.equals("a1") && !name.equals("b1"))
                .toList();
    }

    @BeforeEach
    void startNodes() {
        for (ClusterConfig.Node node : CONFIG.nodes()) {
            Endpoint endpoint = Endpoints.create(
                    node.name(),
                    node.region(),
                    CONFIG,
                    world.addProcess(node.name(), node.region()).start(),
                    TestNetwork.TOKEN,
                    true,
                    failures::add);
            RecordingHandler.listen(endpoint);
            endpointsByName.put(node.name(), endpoint);
        }
    }

    @Test
    @ExpectedToFail(value = "K28", withExceptions = AssertionError.class)
    void onlyRelayIsFound() {
        isolateExcept("b1", "d3");

        awaitTarget(60 * SECOND);
    }

    @Test
    @ExpectedToFail(value = "K28", withExceptions = AssertionError.class)
    void onlyRelayIsFoundAmongPeers() {
        listRelayNames().forEach(this::connectSession);
        world.runFor(SECOND);
        isolateExcept("b1", "c2");

        awaitTarget(60 * SECOND);
    }

    @Test
    @ExpectedToFail(value = "K28", withExceptions = AssertionError.class)
    void secondRelayIsFound() {
        isolateExcept("b1", "c2");
        world.getNetwork().split("a1", "c2");

        awaitTarget(120 * SECOND);
    }

    private void isolateExcept(String name, String neighborName) {
        world.getNetwork()
                .split(
                        List.of(name),
                        endpointsByName.keySet().stream()
                                .filter(other -> !other.equals(name) && !other.equals(neighborName))
                                .toList());
    }

    private Session connectSession(String targetName) {
        return Objects.requireNonNull(endpointsByName.get("a1"))
                .messenger()
                .connect(targetName, Service.FEED, TrafficClass.LIVE, new RecordingHandler());
    }

    private void awaitTarget(long timeoutNanos) {
        Session session = connectSession("b1");
        assertThat(world.tryRunUntil(session::isPeerReachable, timeoutNanos)).isTrue();
        assertThat(failures).isEmpty();
    }
}

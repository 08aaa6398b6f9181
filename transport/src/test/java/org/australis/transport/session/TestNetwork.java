package org.australis.transport.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Environment;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;

/** Nodes a, b, c and d, each in its own region, 40 ms apart. */
public final class TestNetwork {
    public static final String TOKEN = "secret";

    private static final ClusterConfig CONFIG = new ClusterConfig(
            Stream.of("a", "b", "c", "d")
                    .map(name -> new ClusterConfig.Node(name, "region-" + name, "localhost", 0, ""))
                    .toList(),
            List.of("a"),
            Map.of());

    public final SimulatedWorld world = new SimulatedWorld(1);
    public final List<Throwable> failures = new ArrayList<>();

    public Endpoint startNode(String name) {
        return createEndpoint(name, world.addProcess(name, "region-" + name).start(), TOKEN);
    }

    public Endpoint restartNode(String name) {
        return createEndpoint(name, world.getProcess(name).start(), TOKEN);
    }

    public Endpoint createEndpoint(String name, Environment environment, String token) {
        return Endpoints.create(name, "region-" + name, CONFIG, environment, token, true, failures::add);
    }
}

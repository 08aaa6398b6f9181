package org.australis.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;

/** Simulated processes in regions on a ring, with the round trips of the Sky Watch benchmark. */
public final class RingCluster {
    public static final long SECOND = Timestamps.SECOND;
    private static final String TOKEN = "token";

    public final SimulatedWorld world;
    public final ClusterConfig config;

    public RingCluster(long seed, int regionCount, int nodesPerRegion) {
        this(seed, regionCount, nodesPerRegion, Integer.MAX_VALUE);
    }

    public RingCluster(long seed, int regionCount, int nodesPerRegion, int maxVoterCount) {
        world = new SimulatedWorld(seed);
        ClusterConfig defaultConfig = createConfig(regionCount, nodesPerRegion);
        config = new ClusterConfig(
                defaultConfig.nodes(),
                defaultConfig.catalogVoters().stream().limit(maxVoterCount).toList(),
                Map.of());
        List<String> regions = config.listRegions();
        for (int first = 0; first < regionCount; first++) {
            for (int second = 0; second < first; second++) {
                world.getNetwork()
                        .setRoundTrip(
                                regions.get(first), regions.get(second), getRoundTripNanos(first, second, regionCount));
            }
        }
    }

    /** Returns a cluster with up to five voters, spread evenly over its nodes. */
    public static ClusterConfig createConfig(int regionCount, int nodesPerRegion) {
        List<ClusterConfig.Node> nodes = new ArrayList<>();
        for (int region = 1; region <= regionCount; region++) {
            for (int index = 1; index <= nodesPerRegion; index++) {
                nodes.add(new ClusterConfig.Node(
                        "r%02d-n%02d".formatted(region, index), "r%02d".formatted(region), "localhost", 0, ""));
            }
        }
        int voterCount = regionCount >= 5 ? 5 : Math.min(3, nodes.size());
        return new ClusterConfig(
                nodes,
                IntStream.range(0, voterCount)
                        .mapToObj(index ->
                                nodes.get(index * nodes.size() / voterCount).name())
                        .toList(),
                Map.of());
    }

    public static long getRoundTripNanos(int firstRegion, int secondRegion, int regionCount) {
        int distance = Math.min(
                Math.floorMod(firstRegion - secondRegion, regionCount),
                Math.floorMod(secondRegion - firstRegion, regionCount));
        return (distance == 0 ? 1 : 20 + 46L * (distance - 1)) * Timestamps.MILLISECOND;
    }

    /** Starts every node. {@code main} runs again at each restart. */
    public void startNodes(Consumer<Endpoint> main) {
        config.nodes().forEach(node -> startNode(node.name(), main));
    }

    public void startNode(String name, Consumer<Endpoint> main) {
        String region = config.getNode(name).region();
        world.addProcess(name, region)
                .start(environment ->
                        main.accept(Endpoints.create(name, region, config, environment, TOKEN, true, world::fail)));
    }

    public Endpoint startClient(String name, String region) {
        return createClientEndpoint(name, region, world.addProcess(name, region).start());
    }

    public Endpoint createClientEndpoint(String name, String region, Environment environment) {
        return Endpoints.create(name, region, config, environment, TOKEN, false, world::fail);
    }
}

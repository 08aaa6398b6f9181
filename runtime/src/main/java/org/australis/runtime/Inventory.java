package org.australis.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.australis.core.config.VoterSelector;
import org.jspecify.annotations.Nullable;

/** The machines of a deployment, as the user lists them for {@code australis init}. See docs/deployment.md. */
public record Inventory(
        @Nullable List<Machine> nodes, @Nullable List<String> catalogVoters) {
    private static final int DEFAULT_PORT = 7400;

    /** One node. {@code httpPort} defaults to the port after {@code port}. */
    public record Machine(
            String name,
            String region,
            String host,
            @Nullable Integer port,
            @Nullable Integer httpPort,
            @Nullable Integer heapMib,
            @Nullable Integer cores,
            @Nullable List<NodeRole> roles) {
        private ClusterConfig.Node createNode() {
            int binaryPort = Objects.requireNonNullElse(port, DEFAULT_PORT);
            String urlHost = host != null && host.contains(":") ? "[" + host + "]" : host;
            return new ClusterConfig.Node(
                    name,
                    region,
                    host,
                    binaryPort,
                    "https://" + urlHost + ":" + Objects.requireNonNullElse(httpPort, binaryPort + 1),
                    heapMib,
                    cores,
                    roles);
        }
    }

    /**
     * Reads an inventory file and returns a configuration with TLS.
     *
     * @param currentVoters the voters of an existing cluster, which cannot change, or empty for a new cluster
     */
    public static ClusterConfig readConfig(Path file, List<String> currentVoters) throws IOException {
        return YamlFiles.readValue(
                file,
                Inventory.class,
                inventory -> Objects.requireNonNullElse(inventory, new Inventory(null, null))
                        .createConfig(currentVoters));
    }

    private ClusterConfig createConfig(List<String> currentVoters) {
        List<ClusterConfig.Node> configNodes = nodes == null
                ? List.of()
                : nodes.stream()
                        .filter(Objects::nonNull)
                        .map(Machine::createNode)
                        .toList();
        List<String> voters = currentVoters;
        if (currentVoters.isEmpty()) {
            voters = catalogVoters != null ? catalogVoters : VoterSelector.selectVoters(configNodes);
        } else if (catalogVoters != null && !catalogVoters.equals(currentVoters)) {
            throw AustralisException.invalid("'catalog_voters' cannot change; the cluster has " + currentVoters);
        }
        ClusterConfig config = ClusterConfigValidator.validate(new ClusterConfig(configNodes, voters, Map.of()));
        Set<String> addresses = new HashSet<>();
        for (ClusterConfig.Node node : configNodes) {
            for (int port : new int[] {
                node.port(), ListenAddresses.parseHttpAddress(node).getPort()
            }) {
                if (!addresses.add(node.host() + ":" + port)) {
                    throw AustralisException.invalid("port " + port + " of host '" + node.host()
                            + "' is used twice; set another 'port' or 'http_port' for node '" + node.name() + "'");
                }
            }
        }
        return config;
    }
}

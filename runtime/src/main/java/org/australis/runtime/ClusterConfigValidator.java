package org.australis.runtime;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.jspecify.annotations.Nullable;

/** Checks a configuration that a user may have edited, so any of its fields may be null. */
final class ClusterConfigValidator {
    /** A node's name is also the name of its data directory. */
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

    private static final int MAX_PORT = 65_535;

    private ClusterConfigValidator() {}

    /** Returns the configuration with defaults for the optional fields, or throws INVALID. */
    static ClusterConfig validate(@Nullable ClusterConfig config) {
        if (config == null || config.nodes() == null || config.nodes().isEmpty()) {
            throw AustralisException.invalid("'nodes' must list at least one node");
        }
        Set<String> nodeNames = new HashSet<>();
        for (ClusterConfig.Node node : config.nodes()) {
            require(node != null, "'nodes' has an empty item");
            validateNode(node);
            require(nodeNames.add(node.name()), "node '" + node.name() + "' is listed twice");
        }
        for (ClusterConfig.Node node : config.nodes()) {
            require(
                    node.url().startsWith("https:") == config.usesTls(),
                    "the nodes' URLs must be all http:// or all https://");
            for (String host :
                    List.of(node.host(), ListenAddresses.parseHttpAddress(node).getHostString())) {
                require(
                        config.usesTls() || ListenAddresses.isLoopback(host),
                        "host '" + host + "' of node '" + node.name()
                                + "' is not a loopback address, so the cluster needs TLS; create it with 'australis init --inventory'");
            }
        }
        List<String> voters = config.catalogVoters();
        require(voters != null && !voters.isEmpty(), "'catalog_voters' must list at least one node");
        for (String voter : voters) {
            require(nodeNames.remove(voter), "catalog voter '" + voter + "' is not a node, or is listed twice");
        }
        Map<String, Integer> socksPorts = config.socksPorts() == null ? Map.of() : config.socksPorts();
        if (!socksPorts.isEmpty()) {
            for (String region : config.listRegions()) {
                validatePort("'socks_ports' of region '" + region + "'", socksPorts.get(region));
            }
        }
        return new ClusterConfig(config.nodes(), voters, socksPorts);
    }

    private static void validateNode(ClusterConfig.Node node) {
        validateName("node name", node.name());
        validateName("region of node '" + node.name() + "'", node.region());
        require(node.host() != null, "node '" + node.name() + "' has no 'host'");
        require(node.url() != null, "node '" + node.name() + "' has no 'url'");
        validatePort("'port' of node '" + node.name() + "'", node.port());
        require(
                node.heapMib() == null || node.heapMib() >= NodeJvmOptions.MIN_HEAP_MEBIBYTES,
                "'heap_mib' of node '" + node.name() + "' is " + node.heapMib() + "; expected at least "
                        + NodeJvmOptions.MIN_HEAP_MEBIBYTES);
        require(
                node.cores() == null || node.cores() >= 1,
                "'cores' of node '" + node.name() + "' is " + node.cores() + "; expected at least 1");
        require(
                node.roles() == null || node.roles().stream().allMatch(Objects::nonNull),
                "'roles' of node '" + node.name() + "' has an empty item");
    }

    private static void validateName(String description, @Nullable String name) {
        require(
                name != null && NAME.matcher(name).matches(),
                description + " is '" + name + "'; expected 1 to 63 letters, digits, '_', '.' or '-'");
    }

    private static void validatePort(String description, @Nullable Integer port) {
        require(
                port != null && port > 0 && port <= MAX_PORT,
                description + " is " + port + "; expected 1 to " + MAX_PORT);
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw AustralisException.invalid(message);
        }
    }
}

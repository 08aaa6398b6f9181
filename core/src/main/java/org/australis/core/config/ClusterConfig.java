package org.australis.core.config;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.yaml}.
 *
 * @param catalogVoters the nodes that form the initial Raft group
 * @param socksPorts under WAN emulation, the loopback SOCKS5 port of each region; otherwise empty
 */
public record ClusterConfig(List<Node> nodes, List<String> catalogVoters, Map<String, Integer> socksPorts) {
    /**
     * One node.
     *
     * @param port the port of the binary protocol
     * @param url the base URL of the HTTP API
     * @param heapMib the size of the heap in MiB, or null if it is not declared
     * @param cores the node's share of its host's cores, or null if it is not declared
     * @param roles null stands for all roles
     */
    public record Node(
            String name,
            String region,
            String host,
            int port,
            String url,
            @Nullable Integer heapMib,
            @Nullable Integer cores,
            @Nullable List<NodeRole> roles) {
        /** Creates a node with all roles and no declared capacity. */
        public Node(String name, String region, String host, int port, String url) {
            this(name, region, host, port, url, null, null, null);
        }

        public boolean hasRole(NodeRole role) {
            return roles == null || roles.contains(role);
        }

        public Node withCapacity(int newHeapMib, int newCores) {
            return new Node(name, region, host, port, url, newHeapMib, newCores, roles);
        }

        public Node withRoles(NodeRole... newRoles) {
            return new Node(name, region, host, port, url, heapMib, cores, List.of(newRoles));
        }
    }

    /** Returns this configuration with {@code mapper} applied to each node. */
    public ClusterConfig mapNodes(UnaryOperator<Node> mapper) {
        return new ClusterConfig(nodes.stream().map(mapper).toList(), catalogVoters, socksPorts);
    }

    /**
     * Returns what a running process can adopt of {@code later}: the nodes of the regions that it knows, with their addresses,
     * capacities and roles. No node leaves or changes its region, and the voters and the use of TLS stay.
     */
    public ClusterConfig adoptNodes(ClusterConfig later) {
        if (later.usesTls() != usesTls()) {
            return this;
        }
        List<String> regions = listRegions();
        Map<String, Node> nodesByName = new LinkedHashMap<>();
        later.nodes.stream()
                .filter(node -> hasNode(node.name())
                        ? findRegion(node.name()).equals(node.region())
                        : regions.contains(node.region()))
                .forEach(node -> nodesByName.put(node.name(), node));
        nodes.forEach(node -> nodesByName.putIfAbsent(node.name(), node));
        return new ClusterConfig(List.copyOf(nodesByName.values()), catalogVoters, socksPorts);
    }

    public Node getNode(String name) {
        for (Node node : nodes) {
            if (node.name().equals(name)) {
                return node;
            }
        }
        throw new AustralisException(AustralisException.Code.NOT_FOUND, "the cluster has no node '" + name + "'");
    }

    /** Returns an empty string for a node that this file lacks, which a restored catalog can name. */
    public String findRegion(String name) {
        return hasNode(name) ? getNode(name).region() : "";
    }

    /** Returns an empty string for a node that this file lacks. Host names are not case-sensitive. */
    public String findHost(String name) {
        return hasNode(name) ? getNode(name).host().toLowerCase(Locale.ROOT) : "";
    }

    /** Returns false for a node that this file lacks. */
    public boolean hasRole(String name, NodeRole role) {
        return hasNode(name) && getNode(name).hasRole(role);
    }

    public boolean hasNode(String name) {
        return nodes.stream().anyMatch(node -> node.name().equals(name));
    }

    /** Returns whether the binary protocol and HTTP use TLS, which the scheme of the nodes' URLs selects. */
    public boolean usesTls() {
        return nodes.getFirst().url().startsWith("https:");
    }

    public List<String> listRegions() {
        return nodes.stream().map(Node::region).distinct().sorted().toList();
    }

    public List<String> listNodeNames(String region) {
        return nodes.stream()
                .filter(node -> node.region().equals(region))
                .map(Node::name)
                .toList();
    }
}

package org.australis.core.config;

import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;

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
     */
    public record Node(String name, String region, String host, int port, String url) {}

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

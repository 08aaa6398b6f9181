package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.config.ClusterConfig;
import org.australis.protocol.admin.NodeMethods;

/** A node that is draining or removed, stored under its name. An active node has no entry. */
public record NodeEntry(String name, NodeMethods.NodeState state) {
    public static final CatalogKind<NodeEntry> KIND = new CatalogKind<>("node", NodeEntry.class);

    public static NodeMethods.NodeState findState(CatalogSnapshot snapshot, String node) {
        NodeEntry entry = snapshot.find(KIND, node);
        return entry == null ? NodeMethods.NodeState.ACTIVE : entry.state();
    }

    /** Returns whether a node may be given replicas. */
    public static boolean isActive(CatalogSnapshot snapshot, String node) {
        return findState(snapshot, node) == NodeMethods.NodeState.ACTIVE;
    }

    public static ClusterConfig retainActiveNodes(CatalogSnapshot snapshot, ClusterConfig config) {
        return new ClusterConfig(
                config.nodes().stream()
                        .filter(node -> isActive(snapshot, node.name()))
                        .toList(),
                config.catalogVoters(),
                config.socksPorts());
    }
}

package org.australis.dataflow.fallback;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.catalog.Catalog;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.io.Transport;
import org.australis.protocol.admin.NodeMethods;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Tells a split from a fault of processes, by TCP connections that carry no frame. The kernel of a paused or overloaded node accepts
 * them, and that of a killed node refuses them. Only a split, or a machine without power, leaves them unanswered.
 *
 * <p>A node is probed for as long as callers ask for its state. Times are on the failure detector's clock, so a pause of this node causes
 * no timeout.
 */
final class SplitDetector {
    private static final int PROBED_NODE_COUNT = 3;

    /** The outcome of the last finished attempt to connect to a node. */
    enum NodeState {
        UNKNOWN,
        ACCEPTS,
        REFUSES,
        SILENT
    }

    enum RegionState {
        UNKNOWN,
        ANSWERS,
        CUT_OFF
    }

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final long periodNanos;
    private final Map<String, Probe> probesByNode = new LinkedHashMap<>();
    private final Map<String, List<String>> probedNodesByRegion = new HashMap<>();

    SplitDetector(Endpoint endpoint, Catalog catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        periodNanos = endpoint.timeouts().sessionTimeoutNanos() / 3;
    }

    NodeState probeNode(String node) {
        return node.equals(endpoint.name())
                ? NodeState.ACCEPTS
                : probesByNode.computeIfAbsent(node, Probe::new).pollState();
    }

    /** A region is cut off if none of a few of its nodes accepts or refuses a connection. */
    RegionState probeRegion(String region) {
        if (region.equals(endpoint.region())) {
            return RegionState.ANSWERS;
        }
        List<NodeState> states = probedNodesByRegion.computeIfAbsent(region, this::selectNodes).stream()
                .map(this::probeNode)
                .toList();
        if (states.contains(NodeState.ACCEPTS) || states.contains(NodeState.REFUSES)) {
            return RegionState.ANSWERS;
        }
        return states.contains(NodeState.UNKNOWN) ? RegionState.UNKNOWN : RegionState.CUT_OFF;
    }

    /** Forgets the nodes for which nobody has asked within a period, since their states are outdated. */
    void removeUnusedProbes() {
        long minUseNanos = getNanos() - periodNanos;
        probesByNode.values().stream()
                .filter(probe -> probe.lastUseNanos < minUseNanos)
                .forEach(Probe::closeAttempt);
        probesByNode.values().removeIf(probe -> probe.lastUseNanos < minUseNanos);
    }

    /** Forgets all states. */
    void reset() {
        probesByNode.values().forEach(Probe::closeAttempt);
        probesByNode.clear();
        probedNodesByRegion.clear();
    }

    /** Each host probes other nodes. */
    private List<String> selectNodes(String region) {
        List<String> nodes = new ArrayList<>(endpoint.config().listNodeNames(region));
        nodes.removeIf(node -> NodeEntry.findState(catalog.getSnapshot(), node) == NodeMethods.NodeState.REMOVED);
        Collections.rotate(nodes, endpoint.name().hashCode());
        return nodes.subList(0, Math.min(PROBED_NODE_COUNT, nodes.size()));
    }

    private long getNanos() {
        return endpoint.messenger().getObserverNanos();
    }

    private final class Probe implements Transport.Handler {
        private final String node;
        private final long timeoutNanos;

        private NodeState state = NodeState.UNKNOWN;
        private Transport.@Nullable Connection attempt;
        private long attemptNanos = Long.MIN_VALUE;
        private long lastUseNanos;

        Probe(String node) {
            this.node = node;
            long roundTripNanos = new RegionTopology(endpoint.config(), catalog)
                    .getRoundTripNanos(endpoint.region(), endpoint.config().findRegion(node));
            long failureTimeoutNanos = endpoint.timeouts().failureTimeoutNanos();
            timeoutNanos = failureTimeoutNanos + Math.max(failureTimeoutNanos, 2 * roundTripNanos);
        }

        NodeState pollState() {
            lastUseNanos = getNanos();
            if (attempt != null && lastUseNanos - timeoutNanos >= attemptNanos) {
                finishAttempt(NodeState.SILENT);
            }
            if (attempt == null && lastUseNanos - periodNanos >= attemptNanos) {
                attemptNanos = lastUseNanos;
                attempt = endpoint.environment().transport().connect(node, this);
            }
            return state;
        }

        void closeAttempt() {
            if (attempt != null) {
                attempt.close();
                attempt = null;
            }
        }

        private void finishAttempt(NodeState outcome) {
            state = outcome;
            closeAttempt();
        }

        @Override
        public void onVerificationStart() {
            finishAttempt(NodeState.ACCEPTS);
        }

        @Override
        public void onConnect() {
            finishAttempt(NodeState.ACCEPTS);
        }

        @Override
        public void onFrame(byte[] frame) {}

        @Override
        public void onConnectionRefused(String cause) {
            finishAttempt(NodeState.REFUSES);
        }

        /** There is no route to the node, or its name cannot be resolved. */
        @Override
        public void onClose(String cause) {
            finishAttempt(NodeState.SILENT);
        }
    }
}

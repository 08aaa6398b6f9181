package org.australis.simulation.lifecycle;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.australis.core.AustralisException;
import org.australis.core.io.Capacities;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.NodeMethods;
import org.australis.testkit.SimulatedProcess;

/** Drains nodes, replaces their disks once they are drained, and restarts them with other heap sizes. */
final class NodeOperator {
    /** Gives fragments a quota of 1 MiB. */
    static final long SMALL_HEAP_BYTES = 8 << 20;

    static final long LARGE_HEAP_BYTES = 1L << 30;
    private static final int MAX_DRAIN_COUNT = 2;
    private static final long POLL_PERIOD_NANOS = 5 * Timestamps.SECOND;

    private final RunContext context;
    private final Set<String> drainedNodes = new TreeSet<>();
    private final Map<String, List<String>> pendingReplicasByNode = new TreeMap<>();
    private final Map<String, Long> heapSizesByNode = new TreeMap<>();

    NodeOperator(RunContext context) {
        this.context = context;
    }

    static Capacities replaceHeapSize(Capacities capacities, long heapBytes) {
        return new Capacities(
                capacities.stepRowCount(),
                capacities.creditBytes(),
                capacities.blockBytes(),
                capacities.chunkBytes(),
                capacities.spoolQuotaBytes(),
                heapBytes);
    }

    /** Drains one node at a time. A region's only node is exempt, since a new stream may need it. */
    void startDrain() {
        String node = context.drawElement(context.listNodes()).getName();
        if (context.topology().nodesPerRegion() > 1
                && pendingReplicasByNode.isEmpty()
                && drainedNodes.size() < MAX_DRAIN_COUNT
                && drainedNodes.add(node)) {
            context.logEvent("drain of " + node);
            pendingReplicasByNode.put(node, List.of());
            setNodeState(node, NodeMethods.NodeState.DRAINING);
        }
    }

    void waitForDrains() {
        context.waitUntil(pendingReplicasByNode::isEmpty, () -> "a drain did not finish: " + pendingReplicasByNode);
    }

    /** Restarts those of {@code nodes} that run with another heap size. */
    void setHeapSize(List<SimulatedProcess> nodes, long heapBytes) {
        Capacities capacities = context.world().getCapacities();
        for (SimulatedProcess node : nodes) {
            if (heapSizesByNode.getOrDefault(node.getName(), capacities.heapBytes()) != heapBytes) {
                context.logEvent("restart of " + node.getName() + " with a heap of " + (heapBytes >> 20) + " MiB");
                heapSizesByNode.put(node.getName(), heapBytes);
                node.setCapacities(replaceHeapSize(capacities, heapBytes));
                if (node.isRunning()) {
                    node.restart();
                }
            }
        }
    }

    private void setNodeState(String node, NodeMethods.NodeState state) {
        Runnable retry = () -> context.world().schedule(POLL_PERIOD_NANOS, () -> setNodeState(node, state));
        Futures.addCallbacks(
                context.statements().drawClient().setNodeState(node, state),
                description -> {
                    if (state == NodeMethods.NodeState.ACTIVE) {
                        context.logEvent(node + " is active");
                        pendingReplicasByNode.remove(node);
                    } else if (description.replicas().isEmpty()) {
                        finishDrain(description);
                    } else {
                        pendingReplicasByNode.put(node, description.replicas());
                        retry.run();
                    }
                },
                error -> {
                    if (error.code() == AustralisException.Code.UNAVAILABLE) {
                        retry.run();
                    } else if (error.code() == AustralisException.Code.CONFLICT) {
                        context.logEvent("  " + error.getMessage());
                        setNodeState(node, NodeMethods.NodeState.ACTIVE);
                    } else {
                        context.world().fail(error);
                    }
                });
    }

    private void finishDrain(NodeMethods.NodeDescription node) {
        context.logEvent(node.name() + " is drained" + (node.voter() ? "" : ", and gets an empty disk"));
        if (!node.voter()) {
            SimulatedProcess process = context.world().getProcess(node.name());
            process.eraseDisk();
            process.restart();
        }
        context.world()
                .schedule(context.drawDurationNanos(), () -> setNodeState(node.name(), NodeMethods.NodeState.ACTIVE));
    }
}

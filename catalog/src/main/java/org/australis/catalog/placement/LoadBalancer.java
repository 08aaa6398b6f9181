package org.australis.catalog.placement;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * Moves replicas off the nodes of one region that stay busy. Placement knows no rates, and packs fragments to share
 * connections, so a hot key would otherwise delay the other queries of its node. See journal/placement.md.
 */
final class LoadBalancer {
    /** Input comes in bursts, one per boundary, so queueing shows well before the loop is saturated. */
    private static final double BUSY_LOAD = 0.4;

    /** Longer than a cold start or a correction's peak. */
    private static final int BUSY_ROUND_COUNT = 3;

    /** A lighter replica's move gains less than its new connections cost. */
    private static final double MIN_MOVED_LOAD = 0.01;

    private static final double NEGLIGIBLE_LOAD = 1e-4;
    private static final int MAX_MOVES_PER_NODE = 4;

    /** Starts the move of a replica. */
    interface Mover {
        /** Returns false if the replica cannot move to {@code newNode} now. */
        boolean startMove(MeasuredLoad.Replica replica, String oldNode, String newNode);
    }

    private final Map<String, Integer> busyRoundsByNode = new TreeMap<>();

    /** Runs one round, with the loads of the nodes that have answered. */
    void balanceLoads(Map<String, MeasuredLoad> loadsByNode, Mover mover) {
        Map<String, Double> totalsByNode = new TreeMap<>();
        busyRoundsByNode.keySet().retainAll(loadsByNode.keySet());
        loadsByNode.forEach((node, load) -> {
            totalsByNode.put(node, load.total());
            busyRoundsByNode.put(node, load.total() > BUSY_LOAD ? busyRoundsByNode.getOrDefault(node, 0) + 1 : 0);
        });
        loadsByNode.forEach((node, load) -> {
            if (busyRoundsByNode.getOrDefault(node, 0) >= BUSY_ROUND_COUNT) {
                relieveNode(node, load, totalsByNode, mover);
            }
        });
    }

    /** Moves the heaviest replicas, each only to a node where it shares the loop with less than half as much other work. */
    private static void relieveNode(String node, MeasuredLoad load, Map<String, Double> totalsByNode, Mover mover) {
        double total = load.total();
        for (MeasuredLoad.Replica replica : load.movableReplicas().stream()
                .filter(candidate -> candidate.load() >= MIN_MOVED_LOAD)
                .sorted(Comparator.comparingDouble(MeasuredLoad.Replica::load).reversed())
                .limit(MAX_MOVES_PER_NODE)
                .toList()) {
            double otherLoad = total - replica.load();
            if (total <= BUSY_LOAD || otherLoad < NEGLIGIBLE_LOAD) {
                return;
            }
            for (String target : totalsByNode.entrySet().stream()
                    .filter(entry -> entry.getValue() < Math.min(otherLoad, BUSY_LOAD) / 2)
                    .sorted(Map.Entry.comparingByValue())
                    .map(Map.Entry::getKey)
                    .toList()) {
                if (mover.startMove(replica, node, target)) {
                    totalsByNode.merge(target, replica.load(), Double::sum);
                    total = otherLoad;
                    break;
                }
            }
        }
    }
}

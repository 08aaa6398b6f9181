package org.australis.lab.history;

import static org.australis.core.time.Timestamps.SECOND;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.wan.WanCommand;

/** Draws faults from a seed, and applies one at a time. Every kind occurs once before any kind repeats. */
final class FaultInjector {
    private final LocalCluster cluster;
    private final RunClock clock;
    private final List<FaultKind> kinds;
    private final Random random;
    private final List<FaultKind> remainingKinds = new ArrayList<>();

    FaultInjector(LocalCluster cluster, RunClock clock, List<FaultKind> kinds, long seed) {
        this.cluster = cluster;
        this.clock = clock;
        this.kinds = kinds;
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    /**
     * Applies a fault 4 to 7 s after the elapsed time {@code delayStart}, ends it after 1 to 12 s, and returns when every
     * node listens again.
     */
    Fault injectFault(long delayStart, History history, List<History.Replica> placement)
            throws IOException, InterruptedException {
        clock.sleepUntil(delayStart + random.nextLong(4 * SECOND, 7 * SECOND));
        Fault fault = drawFault();
        long duration = random.nextLong(SECOND, 12 * SECOND);
        long start = clock.readElapsed();
        history.beginFault(fault, start, placement);
        boolean hasSplit = !fault.firstRegions().isEmpty();
        if (hasSplit) {
            List<List<String>> groups = new ArrayList<>(List.of(fault.firstRegions(), fault.secondRegions()));
            Collections.shuffle(groups, random);
            cluster.sendWanCommand(new WanCommand.Split(groups, fault.kind() == FaultKind.ONE_WAY_SPLIT));
            clock.sleepUntil(start + duration / 2);
        }
        for (String node : fault.nodes()) {
            switch (fault.kind()) {
                case PAUSE -> cluster.pauseNode(node);
                case ERASE, ERASE_REGION -> cluster.eraseNode(node);
                default -> cluster.killNode(node);
            }
        }
        clock.sleepUntil(start + duration);
        if (fault.kind() == FaultKind.PAUSE) {
            cluster.resumeNode(fault.nodes().getFirst());
        } else {
            history.beginRestart(clock.readElapsed());
            cluster.restartNodes(fault.nodes());
        }
        if (hasSplit) {
            cluster.sendWanCommand(new WanCommand.Heal());
        }
        return history.endFault(clock.readElapsed());
    }

    private Fault drawFault() {
        if (remainingKinds.isEmpty()) {
            remainingKinds.addAll(kinds);
            Collections.shuffle(remainingKinds, random);
        }
        FaultKind kind = remainingKinds.removeLast();
        List<String> regions = new ArrayList<>(cluster.getConfig().listRegions());
        Collections.shuffle(regions, random);
        List<String> allNodes = cluster.listNodeNames();
        List<String> oneNode = List.of(allNodes.get(random.nextInt(allNodes.size())));
        List<String> oneRegion = regions.subList(0, 1);
        List<String> otherRegions = regions.subList(1, regions.size());
        return switch (kind) {
            case KILL, ERASE, PAUSE -> new Fault(kind, oneNode, List.of(), List.of(), 0, 0);
            case SPLIT, ONE_WAY_SPLIT -> new Fault(kind, List.of(), oneRegion, otherRegions, 0, 0);
            case PARTIAL_SPLIT -> new Fault(kind, List.of(), oneRegion, regions.subList(1, 2), 0, 0);
            case SPLIT_AND_KILL -> new Fault(kind, oneNode, oneRegion, otherRegions, 0, 0);
            case KILL_REGION, ERASE_REGION ->
                new Fault(kind, cluster.getConfig().listNodeNames(regions.getFirst()), List.of(), List.of(), 0, 0);
            case KILL_ALL -> new Fault(kind, allNodes, List.of(), List.of(), 0, 0);
        };
    }
}

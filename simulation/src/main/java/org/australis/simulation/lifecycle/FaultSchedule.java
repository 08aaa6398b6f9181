package org.australis.simulation.lifecycle;

import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.simulation.random.ClusterFaults;
import org.australis.simulation.random.FaultKind;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;

/** Runs episodes of overlapping faults. An episode destroys data on one node at most, and ends with its repair. */
final class FaultSchedule {
    private static final long REPAIR_NANOS = 30 * Timestamps.SECOND;
    private static final List<FaultKind> KINDS = Stream.concat(
                    EnumSet.range(FaultKind.CRASH, FaultKind.WALL_CLOCK_STEP).stream(),
                    EnumSet.range(FaultKind.BUSY_LOOP, FaultKind.VOTER_DAMAGE).stream())
            // It relies on a record that keeps up with the wall clock.
            .filter(kind -> kind != FaultKind.DAMAGE_IN_TWO_REPLICAS)
            .toList();

    private final RunContext context;
    private final RandomGenerator random;
    private final NodeOperator operator;
    private final ClusterFaults faults;
    private final HistoryCopyFaults copyFaults;
    private boolean hasLatentDamage;

    FaultSchedule(RunContext context, NodeOperator operator) {
        this.context = context;
        this.operator = operator;
        random = context.random();
        faults = new ClusterFaults(context.world(), context.cluster(), context.topology(), random, context::logEvent);
        copyFaults = new HistoryCopyFaults(context, faults);
    }

    void runEpisodes() {
        if (context.profile() == Profile.HISTORY_COPY || context.profile() == Profile.HISTORY_HANDOVER) {
            context.world().runFor(random.nextLong(40, 120) * Timestamps.SECOND);
        }
        for (int remainingCount = random.nextInt(2, 6); remainingCount > 0; remainingCount--) {
            context.world().runFor(random.nextLong(15 * Timestamps.SECOND));
            operateNodes();
            if (context.profile() == Profile.HISTORY_COPY) {
                copyFaults.runEpisode();
            } else if (context.profile() == Profile.HISTORY_HANDOVER) {
                copyFaults.runHandoverEpisode();
            } else {
                runEpisode();
            }
            if (context.profile() == Profile.LOST_REPLICAS && random.nextBoolean()) {
                destroyReplicas();
            }
        }
    }

    /** Deletes the fragments of all nodes, or flips a bit in each of their output files. */
    private void destroyReplicas() {
        boolean deletes = random.nextBoolean();
        context.logEvent(deletes ? "deletion of all fragments" : "damage to all output files");
        for (SimulatedProcess node : context.listNodes()) {
            SimulatedDisk disk = node.getDisk();
            if (deletes) {
                node.getEnvironment().storage().delete("fragments");
            } else {
                disk.listFiles().stream()
                        .filter(path -> path.startsWith("fragments/") && path.contains("/stable/"))
                        .forEach(disk::corruptFile);
            }
            node.restart();
        }
    }

    private void operateNodes() {
        long heapBytes = random.nextBoolean() ? NodeOperator.SMALL_HEAP_BYTES : NodeOperator.LARGE_HEAP_BYTES;
        switch (random.nextInt(10)) {
            case 0, 1 -> operator.startDrain();
            case 2 -> operator.setHeapSize(List.of(context.drawElement(context.listNodes())), heapBytes);
            case 3 -> operator.setHeapSize(context.listNodes(), heapBytes);
            case 4 -> {
                context.logEvent("POWER_LOSS of all nodes");
                context.listNodes().forEach(SimulatedProcess::powerOff);
                context.listNodes().forEach(SimulatedProcess::restart);
            }
            default -> {}
        }
    }

    private void runEpisode() {
        long endTime = 0;
        boolean losesData = false;
        for (int remainingCount = random.nextInt(4); remainingCount > 0; remainingCount--) {
            context.world().runFor(random.nextLong(5 * Timestamps.SECOND));
            FaultKind kind = context.drawElement(KINDS);
            if (!kind.losesData() || !(losesData || hasLatentDamage)) {
                losesData |= kind.losesData();
                hasLatentDamage |= kind.leavesLatentDamage() || kind == FaultKind.CORRUPT_DISK;
                endTime = Math.max(
                        endTime,
                        context.scheduleRepair(kind.name(), faults.startFault(kind), context.drawDurationNanos()));
            }
        }
        context.world().runFor(Math.max(0, endTime - context.world().getTime()) + Timestamps.SECOND);
        if (losesData) {
            context.world().runFor(REPAIR_NANOS);
            copyFaults.waitForCopies();
        }
    }
}

package org.australis.lab.history;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The input and the faults of a run so far. Thread-safe. */
final class History {
    /** One replica of a fragment. */
    record Replica(CheckedQuery query, int stage, int partition, String node, String region) {}

    private final Workload workload;
    private final long warmupEnd;
    private final InputLog input = new InputLog();
    private final List<Fault> faults = new CopyOnWriteArrayList<>();
    private final List<List<Replica>> placements = new CopyOnWriteArrayList<>();
    private final Map<Integer, Long> restartTimesByFault = new ConcurrentHashMap<>();

    /** No time bound is checked before the elapsed time {@code warmupEnd}, since the JVMs are cold. */
    History(Workload workload, long warmupEnd) {
        this.workload = workload;
        this.warmupEnd = warmupEnd;
    }

    Workload getWorkload() {
        return workload;
    }

    long getWarmupEnd() {
        return warmupEnd;
    }

    InputLog getInput() {
        return input;
    }

    /** Records a fault that is in effect from the elapsed time {@code start}, and the placement before it. */
    void beginFault(Fault fault, long start, List<Replica> placement) {
        placements.add(placement);
        faults.add(fault.withSpan(start, Fault.NOT_ENDED));
    }

    /** Records that the nodes which the last fault has killed are started from the elapsed time {@code time} on. */
    void beginRestart(long time) {
        restartTimesByFault.put(faults.size() - 1, time);
    }

    /** Returns the elapsed time until which a fault's killed nodes were all down. */
    long getRestartTime(int faultIndex) {
        return restartTimesByFault.getOrDefault(
                faultIndex, faults.get(faultIndex).end());
    }

    /** Records the end of the last fault, and returns that fault. */
    Fault endFault(long end) {
        Fault fault = faults.getLast().withSpan(faults.getLast().start(), end);
        faults.set(faults.size() - 1, fault);
        return fault;
    }

    /** Returns a snapshot, in which the last fault may still be in effect. */
    List<Fault> listFaults() {
        return List.copyOf(faults);
    }

    List<Replica> getPlacement(int faultIndex) {
        return placements.get(faultIndex);
    }
}

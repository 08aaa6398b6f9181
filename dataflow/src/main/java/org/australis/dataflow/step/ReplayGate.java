package org.australis.dataflow.step;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.io.Scheduler;

/**
 * Postpones a node's replay while its live output is late. Thread priorities cannot do that: a hundred low-priority threads
 * outweigh one event loop, and replay also costs the loop its frames and garbage collections. A node that waits for busy
 * producers is late too, so all nodes that compete for the same cores or links yield together.
 */
public final class ReplayGate {
    /** One expensive query does not close the gate, unless the node runs little else. */
    private static final int LATE_FRACTION_DIVISOR = 4;

    /** A late peer makes only some of this node's replicas busy, and its many scans must not hide those. */
    private static final int MAX_BUSY_COUNT = 4;

    /** While the node is late, the gate is open for this many updates of each cycle, so a correction always ends. */
    private static final int OPEN_UPDATE_COUNT = 2;

    private static final int CYCLE_UPDATE_COUNT = 14;

    private final Scheduler scheduler;
    private final List<Runnable> waiters = new ArrayList<>();
    private int lateUpdateCount;

    public ReplayGate(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Call it at a fixed period, with the numbers of the node's scans and replicas. */
    public void update(int busyCount, int totalCount) {
        boolean isLate = busyCount * LATE_FRACTION_DIVISOR > totalCount || busyCount > MAX_BUSY_COUNT;
        lateUpdateCount = isLate ? (lateUpdateCount + 1) % CYCLE_UPDATE_COUNT : 0;
        if (isOpen()) {
            waiters.forEach(scheduler::execute);
            waiters.clear();
        }
    }

    public boolean isOpen() {
        return lateUpdateCount < OPEN_UPDATE_COUNT;
    }

    /** Runs {@code task} now if the gate is open, and otherwise when it next opens. */
    public void runWhenOpen(Runnable task) {
        if (isOpen()) {
            task.run();
        } else {
            waiters.add(task);
        }
    }
}

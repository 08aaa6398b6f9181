package org.australis.dataflow.lane;

import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;

/**
 * Passes on a frontier only at the times of a grid while it advances, since a step costs more than its rows. All scans of a query
 * use one grid, so their consumer steps as rarely. A frontier between two such times follows after a delay.
 */
final class FrontierPacer {
    private final TimeGrid grid;
    private final long flushNanos;
    private long frontier = Timestamps.BEGINNING;
    private long exactFrontier = Timestamps.BEGINNING;
    private long pendingSinceNanos;

    FrontierPacer(TimeGrid grid, long flushNanos) {
        this.grid = grid;
        this.flushNanos = flushNanos;
    }

    /** Returns whether {@link #getFrontier} has advanced. */
    boolean update(long newExactFrontier, long now) {
        long previous = frontier;
        boolean wasPending = exactFrontier > frontier;
        exactFrontier = Math.max(exactFrontier, newExactFrontier);
        frontier = Math.max(frontier, grid.roundDown(exactFrontier));
        if (!wasPending || frontier > previous) {
            pendingSinceNanos = now;
        } else if (now >= findFlushNanos()) {
            frontier = exactFrontier;
        }
        return frontier > previous;
    }

    long getFrontier() {
        return frontier;
    }

    long getExactFrontier() {
        return exactFrontier;
    }

    /** Returns when {@link #update} must be called again, or {@code Long.MAX_VALUE}. */
    long findFlushNanos() {
        return exactFrontier > frontier ? pendingSinceNanos + flushNanos : Long.MAX_VALUE;
    }
}

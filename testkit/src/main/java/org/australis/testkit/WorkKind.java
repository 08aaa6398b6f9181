package org.australis.testkit;

/** The units of work for which a {@link SimulatedHost} charges CPU time. journal/overload-simulation.md has the sources. */
public enum WorkKind {
    WAKE_UP(100_000),
    TASK(2_000),
    /** Charged to the sender and to the receiver. */
    FRAME(13_500),
    FRAME_BYTE(1),
    FILE_CALL(10_000),
    FILE_BYTE(2),
    STEP(20_000),
    /** An input row of a step. */
    ROW(400);

    private final long unitNanos;

    WorkKind(long unitNanos) {
        this.unitNanos = unitNanos;
    }

    /** Returns the CPU time of one unit before scaling. */
    public long getUnitNanos() {
        return unitNanos;
    }
}

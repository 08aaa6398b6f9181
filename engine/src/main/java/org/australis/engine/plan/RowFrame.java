package org.australis.engine.plan;

/**
 * The rows from {@code lower} to {@code upper} rows after the current one. A preceding bound is negative.
 *
 * @param includesPeers whether the frame extends to the last peer of the current row
 */
public record RowFrame(int lower, int upper, boolean includesPeers) {
    /** The magnitude of an UNBOUNDED bound. */
    public static final int UNBOUNDED = Integer.MAX_VALUE;
}

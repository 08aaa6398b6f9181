package org.australis.simulation.overload;

import java.util.Map;
import org.australis.core.time.Timestamps;

/**
 * The work that a trigger leaves to a cluster which wastes nothing and leaves no core idle. It follows from the trigger and
 * the healthy cost alone, so a cluster that falls further behind gets no more time.
 *
 * @param withheldRowCount the input rows that could not be processed as live input
 * @param replayedRowCount the input rows that must be processed after the trigger, for the first or the second time
 * @param drainNanos the largest quotient of a host's backlog in CPU time and its spare cores
 */
record Backlog(double withheldRowCount, double replayedRowCount, long drainNanos) {
    private static final long BASE_BOUND_NANOS = 5 * Timestamps.SECOND;

    /**
     * What a trigger has done.
     *
     * @param inputRowCount the rows that the sources created during the trigger
     * @param capacityNanos the CPU time that one host could spend on that input during the trigger
     * @param repeatedNanos the length of the input that must be processed a second time
     * @param keyRowWeight by how much a hot key multiplied the cost of its rows, or 1
     */
    record Cause(long durationNanos, long inputRowCount, double capacityNanos, long repeatedNanos, int keyRowWeight) {}

    static Backlog computeBacklog(Usage healthy, int coresPerHost, Cause cause) {

        double timeFactor = (double) cause.durationNanos() / healthy.durationNanos();
        double withheldShare = 0;
        double drainNanos = 0;
        for (Map.Entry<String, Long> host : healthy.cpuNanosByHost().entrySet()) {
            long hotKeyNanos =
                    (cause.keyRowWeight() - 1) * healthy.keyRowNanosByHost().getOrDefault(host.getKey(), 0L);
            double demandNanos = timeFactor * (host.getValue() + hotKeyNanos);
            double withheldNanos = Math.max(0, demandNanos - cause.capacityNanos());
            double usedCores = (double) host.getValue() / healthy.durationNanos();
            withheldShare = Math.max(withheldShare, withheldNanos / demandNanos);
            drainNanos = Math.max(
                    drainNanos, (withheldNanos + usedCores * cause.repeatedNanos()) / (coresPerHost - usedCores));
        }
        double withheldRowCount = withheldShare * cause.inputRowCount();
        double repeatedRowCount = (double) healthy.inputRowCount() * cause.repeatedNanos() / healthy.durationNanos();
        return new Backlog(withheldRowCount, withheldRowCount + repeatedRowCount, Math.round(drainNanos));
    }

    long computeBoundNanos() {
        return BASE_BOUND_NANOS + Math.round(Budget.MAX_WORK_RATIO * drainNanos);
    }
}

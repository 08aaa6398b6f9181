package org.australis.dataflow.step;

import org.australis.core.time.Timestamps;

/** Predicts the duration of a step from the recent ones. A join's can grow with the square of its input. */
public final class StepCostEstimator {
    private static final double DECAY_FACTOR = 0.75;
    private static final double MIN_ROW_COUNT = 256;
    private static final double MIN_NANOS_PER_ROW = 400;

    /** A step has work without any rows, for the windows that end in it. Beyond this event time, that is assumed to be proportional. */
    private static final double MAX_USUAL_DURATION = Timestamps.SECOND;

    private double peakRowCount = MIN_ROW_COUNT;
    private double peakNanos;

    /** The second largest of the decayed durations. */
    private double typicalNanos;

    /** Returns an estimate for a step over {@code [from, to)} that is rarely too low. */
    public long estimateNanos(int rowCount, long from, long to) {
        return scaleDuration(peakNanos, rowCount, from, to);
    }

    /** Ignores a single long step, since a pause of the process extends all that are running. */
    public long estimateTypicalNanos(int rowCount, long from, long to) {
        return scaleDuration(typicalNanos, rowCount, from, to);
    }

    public void recordStep(int rowCount, long nanos) {
        peakRowCount = Math.max(Math.max(MIN_ROW_COUNT, rowCount), DECAY_FACTOR * peakRowCount);
        typicalNanos = Math.max(DECAY_FACTOR * typicalNanos, Math.min((double) nanos, DECAY_FACTOR * peakNanos));
        peakNanos = Math.max((double) nanos, DECAY_FACTOR * peakNanos);
    }

    private long scaleDuration(double nanos, int rowCount, long from, long to) {
        double growth = Math.max(1, rowCount / peakRowCount);
        double durationFactor = Math.max(1, ((double) to - (double) from) / MAX_USUAL_DURATION);
        return (long) (Math.max(nanos, MIN_ROW_COUNT * MIN_NANOS_PER_ROW) * growth * growth * durationFactor);
    }
}

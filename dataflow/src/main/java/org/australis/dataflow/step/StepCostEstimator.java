package org.australis.dataflow.step;

/** Predicts the duration of a step from the recent ones. A join's can grow with the square of its input. */
public final class StepCostEstimator {
    private static final double DECAY_FACTOR = 0.75;
    private static final double MIN_ROW_COUNT = 256;
    private static final double MIN_NANOS_PER_ROW = 400;

    private double peakRowCount = MIN_ROW_COUNT;
    private double peakNanos;

    /** The second largest of the decayed durations. */
    private double typicalNanos;

    /** Returns an estimate that is rarely too low. */
    public long estimateNanos(int rowCount) {
        return scaleDuration(peakNanos, rowCount);
    }

    /** Ignores a single long step, since a pause of the process extends all that are running. */
    public long estimateTypicalNanos(int rowCount) {
        return scaleDuration(typicalNanos, rowCount);
    }

    public void recordStep(int rowCount, long nanos) {
        peakRowCount = Math.max(Math.max(MIN_ROW_COUNT, rowCount), DECAY_FACTOR * peakRowCount);
        typicalNanos = Math.max(DECAY_FACTOR * typicalNanos, Math.min((double) nanos, DECAY_FACTOR * peakNanos));
        peakNanos = Math.max((double) nanos, DECAY_FACTOR * peakNanos);
    }

    private long scaleDuration(double nanos, int rowCount) {
        double growth = Math.max(1, rowCount / peakRowCount);
        return (long) (Math.max(nanos, MIN_ROW_COUNT * MIN_NANOS_PER_ROW) * growth * growth);
    }
}

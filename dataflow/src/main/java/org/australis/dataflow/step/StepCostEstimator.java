package org.australis.dataflow.step;

/** Predicts the duration of a step from the recent ones. A join's can grow with the square of its input. */
public final class StepCostEstimator {
    private static final double DECAY_FACTOR = 0.75;
    private static final double MIN_ROW_COUNT = 256;
    private static final double MIN_NANOS_PER_ROW = 400;

    private double peakRowCount = MIN_ROW_COUNT;
    private double peakNanos;

    public long estimateNanos(int rowCount) {
        double growth = Math.max(1, rowCount / peakRowCount);
        return (long) (Math.max(peakNanos, MIN_ROW_COUNT * MIN_NANOS_PER_ROW) * growth * growth);
    }

    public void recordStep(int rowCount, long nanos) {
        peakRowCount = Math.max(Math.max(MIN_ROW_COUNT, rowCount), DECAY_FACTOR * peakRowCount);
        peakNanos = Math.max((double) nanos, DECAY_FACTOR * peakNanos);
    }
}

package org.australis.testkit;

/** The factors by which a host multiplies the cost of a {@link WorkKind#ROW}, a {@link WorkKind#STEP} and all other work. */
public record CostScales(double rowScale, double stepScale, double otherScale) {
    public static final CostScales UNSCALED = new CostScales(1, 1, 1);

    public CostScales multiply(double factor) {
        return new CostScales(factor * rowScale, factor * stepScale, factor * otherScale);
    }

    public long computeNanos(WorkKind kind, long unitCount) {
        double scale = kind == WorkKind.ROW ? rowScale : kind == WorkKind.STEP ? stepScale : otherScale;
        return Math.round(scale * kind.getUnitNanos() * unitCount);
    }
}

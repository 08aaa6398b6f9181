package org.australis.lab.skywatch.check;

/**
 * How well tentative rows predicted the stable record.
 *
 * @param tentativeCount the distinct tentative rows
 * @param stableCount the stable rows of the spans that were tentative
 * @param confirmedCount the rows that are in both sets
 */
public record TentativeAccuracy(long tentativeCount, long stableCount, long confirmedCount) {
    public static final TentativeAccuracy EMPTY = new TentativeAccuracy(0, 0, 0);

    public TentativeAccuracy add(TentativeAccuracy other) {
        return new TentativeAccuracy(
                tentativeCount + other.tentativeCount,
                stableCount + other.stableCount,
                confirmedCount + other.confirmedCount);
    }

    /** Returns NaN if there was no tentative row. */
    public double computePrecision() {
        return (double) confirmedCount / tentativeCount;
    }

    /** Returns NaN if no stable row replaced a tentative span. */
    public double computeRecall() {
        return (double) confirmedCount / stableCount;
    }
}

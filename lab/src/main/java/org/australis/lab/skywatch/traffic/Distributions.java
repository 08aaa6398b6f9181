package org.australis.lab.skywatch.traffic;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;

/** The random variables that several kinds of traffic share. StrictMath makes them equal on every machine. */
final class Distributions {
    /** The sky is an equal-area grid over right ascension and the sine of declination. */
    private static final int RA_BIN_COUNT = 256;

    private static final int DECLINATION_BIN_COUNT = 192;
    static final int CELL_COUNT = RA_BIN_COUNT * DECLINATION_BIN_COUNT;

    /** A multiple of the declination bin count, so that interpolation never leaves a cell. */
    private static final int QUANTILE_COUNT = 16 * DECLINATION_BIN_COUNT;

    // Interpolating a tabulated inverse distribution function is several times faster than StrictMath.
    private static final double[] DM_QUANTILES = tabulateQuantiles(share -> 10 * StrictMath.pow(3000 / 10.0, share));
    private static final double[] WIDTH_QUANTILES = tabulateQuantiles(share -> 0.25 * StrictMath.pow(32 / 0.25, share));
    private static final double[] DECLINATION_QUANTILES = tabulateQuantiles(Distributions::computeDeclination);

    private Distributions() {}

    static double drawRightAscension(SplittableRandom random, int cell) {
        return (cell % RA_BIN_COUNT + random.nextDouble()) * 360 / RA_BIN_COUNT;
    }

    static double drawDeclination(SplittableRandom random, int cell) {
        int bin = cell / RA_BIN_COUNT;
        double share = (bin + random.nextDouble()) / DECLINATION_BIN_COUNT;
        // The slope of the arcsine is unbounded at the poles.
        boolean isPolar = bin == 0 || bin == DECLINATION_BIN_COUNT - 1;
        return isPolar ? computeDeclination(share) : interpolateQuantile(DECLINATION_QUANTILES, share);
    }

    static double drawDm(SplittableRandom random) {
        return interpolateQuantile(DM_QUANTILES, random.nextDouble());
    }

    static double drawWidth(SplittableRandom random) {
        return interpolateQuantile(WIDTH_QUANTILES, random.nextDouble());
    }

    /** Draws a Poisson count, as the number of unit-rate arrivals before {@code mean}. */
    static int drawPoisson(SplittableRandom random, double mean) {
        int count = 0;
        for (double time = random.nextExponential(); time < mean; time += random.nextExponential()) {
            count++;
        }
        return count;
    }

    static int[] drawPermutation(SplittableRandom random, int valueCount) {
        int[] values = new int[valueCount];
        for (int value = 0; value < valueCount; value++) {
            int index = random.nextInt(value + 1);
            values[value] = values[index];
            values[index] = value;
        }
        return values;
    }

    private static double computeDeclination(double share) {
        return Math.toDegrees(StrictMath.asin(2 * share - 1));
    }

    private static double[] tabulateQuantiles(DoubleUnaryOperator inverseDistribution) {
        double[] quantiles = new double[QUANTILE_COUNT + 1];
        Arrays.setAll(quantiles, index -> inverseDistribution.applyAsDouble((double) index / QUANTILE_COUNT));
        return quantiles;
    }

    private static double interpolateQuantile(double[] quantiles, double share) {
        double position = share * QUANTILE_COUNT;
        int index = (int) position;
        return quantiles[index] + (position - index) * (quantiles[index + 1] - quantiles[index]);
    }
}

package org.australis.lab.skywatch.traffic;

import java.util.SplittableRandom;

/** The random variables that several kinds of traffic share. StrictMath makes them equal on every machine. */
final class Distributions {
    /** The sky is an equal-area grid over right ascension and the sine of declination. */
    private static final int RA_BIN_COUNT = 256;

    private static final int DECLINATION_BIN_COUNT = 192;
    static final int CELL_COUNT = RA_BIN_COUNT * DECLINATION_BIN_COUNT;

    private static final double LOG_MIN_DM = StrictMath.log(10);
    private static final double LOG_MAX_DM = StrictMath.log(3000);
    private static final double LOG_MIN_WIDTH = StrictMath.log(0.25);
    private static final double LOG_MAX_WIDTH = StrictMath.log(32);

    private Distributions() {}

    static double drawRightAscension(SplittableRandom random, int cell) {
        return (cell % RA_BIN_COUNT + random.nextDouble()) * 360 / RA_BIN_COUNT;
    }

    static double drawDeclination(SplittableRandom random, int cell) {
        int bin = cell / RA_BIN_COUNT;
        return Math.toDegrees(StrictMath.asin((bin + random.nextDouble()) * 2 / DECLINATION_BIN_COUNT - 1));
    }

    static double drawDm(SplittableRandom random) {
        return StrictMath.exp(random.nextDouble(LOG_MIN_DM, LOG_MAX_DM));
    }

    static double drawWidth(SplittableRandom random) {
        return StrictMath.exp(random.nextDouble(LOG_MIN_WIDTH, LOG_MAX_WIDTH));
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
}

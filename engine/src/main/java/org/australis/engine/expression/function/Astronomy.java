package org.australis.engine.expression.function;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.value.NumberParser;
import org.australis.core.value.Values;

/** Sky coordinates and dates. Angles are degrees. */
public final class Astronomy {
    private static final BigDecimal UNIX_EPOCH_MJD = BigDecimal.valueOf(40_587);
    private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);

    /** In MHz^2 s cm^3 / pc (Lorimer and Kramer, Handbook of Pulsar Astronomy, 2005). */
    private static final double DISPERSION_CONSTANT = 4148.808;

    private Astronomy() {}

    public static double computeCheckedSeparation(double ra1, double decl1, double ra2, double decl2)
            throws EvaluationException {
        checkPosition(ra1, decl1);
        checkPosition(ra2, decl2);
        return computeSeparation(ra1, decl1, ra2, decl2);
    }

    /**
     * Returns the great-circle distance. The haversine loses precision near 180 degrees, so beyond 90 degrees the distance
     * to the antipode is computed instead.
     */
    public static double computeSeparation(double ra1, double decl1, double ra2, double decl2) {
        double cosineProduct =
                StrictMath.cos(StrictMath.toRadians(decl1)) * StrictMath.cos(StrictMath.toRadians(decl2));
        double raHaversine = computeHaversine(ra1 - ra2);
        double haversine = computeHaversine(decl1 - decl2) + cosineProduct * raHaversine;
        if (haversine <= 0.5) {
            return invertHaversine(haversine);
        }
        return 180
                - invertHaversine(computeHaversine(decl1 + decl2) + cosineProduct * computeHaversine(ra1 - ra2 - 180));
    }

    /**
     * Returns false only if the separation of two points with these declinations is above {@code radius}, whatever their
     * right ascensions. The margin covers the rounding errors of {@link #computeSeparation}.
     */
    public static boolean isWithinBand(double decl1, double decl2, double radius) {
        return !(Math.abs(decl1 - decl2) > radius + 1e-9) || Math.abs(decl1) > 90 || Math.abs(decl2) > 90;
    }

    /** Converts a Modified Julian Date in decimal text, with one rounding to {@code precision} fractional digits. */
    public static long convertMjd(Text text, long precision) throws EvaluationException {
        BigDecimal nanos;
        try {
            nanos = NumberParser.parseDecimal(text.toString(), "Modified Julian Date")
                    .subtract(UNIX_EPOCH_MJD)
                    .multiply(SECONDS_PER_DAY)
                    .setScale((int) precision, RoundingMode.HALF_UP)
                    .movePointRight(9);
        } catch (AustralisException exception) {
            throw new EvaluationException(exception);
        }
        if (nanos.compareTo(BigDecimal.valueOf(Timestamps.MIN_ROW_TIME)) < 0
                || nanos.compareTo(BigDecimal.valueOf(Timestamps.MAX_ROW_TIME)) > 0) {
            throw new EvaluationException(
                    "Modified Julian Date " + Values.quoteText(text.toString()) + " is outside the years 1800 to 2199");
        }
        return nanos.longValue();
    }

    /** Every day has 86,400 seconds, as in {@link #convertMjd}. */
    public static double convertToMjd(long timestamp) {
        long day = SECONDS_PER_DAY.longValue() * Timestamps.SECOND;
        return (Math.floorDiv(timestamp, day) + UNIX_EPOCH_MJD.longValue())
                + (double) Math.floorMod(timestamp, day) / day;
    }

    /** Returns the seconds by which a pulse at {@code frequency}, in MHz, trails one at infinite frequency. */
    public static double computeDispersionDelay(double dm, double frequency) throws EvaluationException {
        if (frequency <= 0) {
            throw new EvaluationException("a frequency must be positive, but is " + frequency + " MHz");
        }
        return DISPERSION_CONSTANT * dm / (frequency * frequency);
    }

    public static double computeDispersionDelay(double dm, double frequency, double referenceFrequency)
            throws EvaluationException {
        return computeDispersionDelay(dm, frequency) - computeDispersionDelay(dm, referenceFrequency);
    }

    static void checkPosition(double longitude, double latitude) throws EvaluationException {
        if (!Double.isFinite(longitude) || !(Math.abs(latitude) <= 90)) {
            throw new EvaluationException("position (" + longitude + ", " + latitude
                    + ") needs a finite longitude and a latitude from -90 to 90 degrees");
        }
    }

    /** Returns the equal angle in {@code [0, 360)}. */
    static double wrapLongitude(double longitude) {
        double remainder = longitude % 360;
        return remainder <= 0 ? (remainder + 360) % 360 : remainder;
    }

    private static double computeHaversine(double angle) {
        double sine = StrictMath.sin(StrictMath.toRadians(angle / 2));
        return sine * sine;
    }

    private static double invertHaversine(double haversine) {
        return StrictMath.toDegrees(2 * StrictMath.asin(Math.sqrt(Math.max(haversine, 0))));
    }
}

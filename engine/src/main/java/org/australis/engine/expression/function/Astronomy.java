package org.australis.engine.expression.function;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.value.NumberParser;
import org.australis.core.value.Values;

/** Sky coordinates and dates. Angles are degrees. */
public final class Astronomy {
    private static final BigDecimal UNIX_EPOCH_MJD = BigDecimal.valueOf(40_587);
    private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);

    /** A sign and one to three fields, of which the last may have a fraction. */
    private static final Pattern SEXAGESIMAL = Pattern.compile("([+\\-\u2212]?) ?(\\d{1,3})"
            + "(?:[:hd\u00b0\\s]{1,3}(\\d{1,2})(?:[:m'\u2032\\s]{1,3}(\\d{1,2}))?)?(\\.\\d*)?"
            + "[:hdms'\"\u00b0\u2032\u2033]?");

    private Astronomy() {}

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

    public static double convertHms(Text text) throws EvaluationException {
        return 15 * parseSexagesimal(text.toString(), 24, "hh:mm:ss.s");
    }

    public static double convertDms(Text text) throws EvaluationException {
        return parseSexagesimal(text.toString(), 360, "+dd:mm:ss.s");
    }

    private static double parseSexagesimal(String text, int maximum, String format) throws EvaluationException {
        Matcher matcher = SEXAGESIMAL.matcher(text.strip());
        if (!matcher.matches()) {
            throw new EvaluationException(Values.quoteText(text) + " is not a coordinate of the form " + format);
        }
        double[] fields = new double[3];
        for (int index = 0; index < fields.length && matcher.group(index + 2) != null; index++) {
            boolean isLast = index == fields.length - 1 || matcher.group(index + 3) == null;
            String fraction = isLast ? Objects.requireNonNullElse(matcher.group(5), "") : "";
            fields[index] = Double.parseDouble(matcher.group(index + 2) + fraction);
        }
        double magnitude = fields[0] + fields[1] / 60 + fields[2] / 3600;
        // Catalogues that round 59.96 seconds print 60.0.
        if (magnitude > maximum || fields[1] > 60 || fields[2] > 60) {
            throw new EvaluationException("coordinate " + Values.quoteText(text) + " is out of range: its fields are "
                    + "at most " + maximum + ", 60 and 60");
        }
        return matcher.group(1).isEmpty() || matcher.group(1).equals("+") ? magnitude : -magnitude;
    }

    private static double computeHaversine(double angle) {
        double sine = StrictMath.sin(StrictMath.toRadians(angle / 2));
        return sine * sine;
    }

    private static double invertHaversine(double haversine) {
        return StrictMath.toDegrees(2 * StrictMath.asin(Math.sqrt(Math.max(haversine, 0))));
    }
}

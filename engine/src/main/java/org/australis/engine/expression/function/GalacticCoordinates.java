package org.australis.engine.expression.function;

/** Converts between ICRS and Galactic coordinates. Angles are degrees. */
public final class GalacticCoordinates {
    // The IAU 1958 system, transformed through FK5 to the ICRS. These angles reproduce astropy's Galactic frame.
    private static final double POLE_RA = 192.85947789477606;
    private static final double POLE_DECLINATION = 27.128252414968028;
    private static final double CELESTIAL_POLE_LONGITUDE = 122.93192525541662;
    private static final double POLE_SINE = StrictMath.sin(StrictMath.toRadians(POLE_DECLINATION));
    private static final double POLE_COSINE = StrictMath.cos(StrictMath.toRadians(POLE_DECLINATION));

    private GalacticCoordinates() {}

    /** A unit vector in the target frame, whose x axis is on the meridian of the source frame's pole. */
    private record Direction(double x, double y, double z) {
        double computeLongitude(double sourcePoleLongitude) {
            return Astronomy.wrapLongitude(sourcePoleLongitude - StrictMath.toDegrees(StrictMath.atan2(y, x)));
        }

        double computeLatitude() {
            return StrictMath.toDegrees(StrictMath.atan2(z, Math.sqrt(x * x + y * y)));
        }
    }

    public static double computeLongitude(double ra, double decl) throws EvaluationException {
        return rotatePosition(ra, decl, POLE_RA).computeLongitude(CELESTIAL_POLE_LONGITUDE);
    }

    public static double computeLatitude(double ra, double decl) throws EvaluationException {
        return rotatePosition(ra, decl, POLE_RA).computeLatitude();
    }

    public static double computeRa(double longitude, double latitude) throws EvaluationException {
        return rotatePosition(longitude, latitude, CELESTIAL_POLE_LONGITUDE).computeLongitude(POLE_RA);
    }

    public static double computeDeclination(double longitude, double latitude) throws EvaluationException {
        return rotatePosition(longitude, latitude, CELESTIAL_POLE_LONGITUDE).computeLatitude();
    }

    /** Each frame's pole has the same latitude in the other frame, so one rotation serves both directions. */
    private static Direction rotatePosition(double longitude, double latitude, double targetPoleLongitude)
            throws EvaluationException {
        Astronomy.checkPosition(longitude, latitude);
        double offset = StrictMath.toRadians(longitude - targetPoleLongitude);
        double sine = StrictMath.sin(StrictMath.toRadians(latitude));
        double cosine = StrictMath.cos(StrictMath.toRadians(latitude));
        double meridian = cosine * StrictMath.cos(offset);
        return new Direction(
                sine * POLE_COSINE - meridian * POLE_SINE,
                cosine * StrictMath.sin(offset),
                sine * POLE_SINE + meridian * POLE_COSINE);
    }
}

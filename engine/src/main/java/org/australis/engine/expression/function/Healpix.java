package org.australis.engine.expression.function;

/**
 * The nested HEALPix numbering (Gorski et al. 2005, ApJ 622, 759). Angles are degrees.
 *
 * <p>An index is one of 12 base cells, followed by the interleaved bits of two coordinates inside it: x grows to the
 * north-east and y to the north-west. Only {@link StrictMath} is used, so a point on a cell edge has the same index on
 * every CPU.
 */
public final class Healpix {
    private static final int MAX_ORDER = 29;
    private static final long EVEN_BITS = 0x5555_5555_5555_5555L;

    private Healpix() {}

    private record Position(double ra, double decl) {}

    public static long computeIndex(long order, double ra, double decl) throws EvaluationException {
        return findCell(order, ra, decl, 3);
    }

    /** {@code HEALPIX_V1}, which only stored plans contain. */
    public static long computeIndexV1(long order, double ra, double decl) throws EvaluationException {
        return findCell(order, ra, decl, -1);
    }

    /** {@code quadrantMask} wraps a quadrant that rounding has moved beyond RA 360. */
    private static long findCell(long order, double ra, double decl, long quadrantMask) throws EvaluationException {
        long side = computeSide(order);
        Astronomy.checkPosition(ra, decl);
        double quadrants = Astronomy.wrapLongitude(ra) / 90;
        double height = StrictMath.sin(StrictMath.toRadians(decl));
        if (Math.abs(height) <= 2.0 / 3) {
            long ascending = (long) (side * (0.5 + quadrants - 0.75 * height));
            long descending = (long) (side * (0.5 + quadrants + 0.75 * height));
            long first = ascending >> order;
            long second = descending >> order;
            long baseCell =
                    first == second ? first | 4 : first < second ? first & quadrantMask : (second & quadrantMask) + 8;
            return composeIndex(order, baseCell, descending & (side - 1), ~ascending & (side - 1));
        }
        int quadrant = (int) quadrants;
        double fraction = quadrants - quadrant;
        // Equal to side * sqrt(3 * (1 - |height|)), without the cancellation near a pole.
        double poleDistance = side * Math.sqrt(6) * StrictMath.sin(StrictMath.toRadians((90 - Math.abs(decl)) / 2));
        long east = Math.min((long) (fraction * poleDistance), side - 1);
        long west = Math.min((long) ((1 - fraction) * poleDistance), side - 1);
        return decl > 0
                ? composeIndex(order, quadrant, side - 1 - west, side - 1 - east)
                : composeIndex(order, quadrant + 8L, east, west);
    }

    public static double computeCenterRa(long order, long index) throws EvaluationException {
        return computeCenter(order, index).ra();
    }

    public static double computeCenterDeclination(long order, long index) throws EvaluationException {
        return computeCenter(order, index).decl();
    }

    private static Position computeCenter(long order, long index) throws EvaluationException {
        long side = computeSide(order);
        if (index < 0 || index >= 12 * side * side) {
            throw new EvaluationException("HEALPix index " + index + " does not exist at order " + order);
        }
        long baseCell = index / (side * side);
        long x = Long.compress(index % (side * side), EVEN_BITS);
        long y = Long.compress(index % (side * side), ~EVEN_BITS);
        // Rings of equal declination are numbered from 1 in the north to 4 * side - 1.
        long ring = (baseCell / 4 + 2) * side - x - y - 1;
        long poleDistance = Math.min(ring, 4 * side - ring);
        double decl = poleDistance < side
                ? Math.copySign(
                        90 - 2 * StrictMath.toDegrees(StrictMath.asin(poleDistance / (side * Math.sqrt(6)))),
                        (double) (2 * side - ring))
                : StrictMath.toDegrees(StrictMath.asin((2 * side - ring) / (1.5 * side)));
        long baseOctant = 2 * (baseCell % 4) + (baseCell / 4 == 1 ? 0 : 1);
        double octants = baseOctant + (double) (x - y) / Math.min(poleDistance, side);
        return new Position(Astronomy.wrapLongitude(45 * octants), decl);
    }

    private static long composeIndex(long order, long baseCell, long x, long y) {
        return (baseCell << (2 * order)) | Long.expand(x, EVEN_BITS) | Long.expand(y, ~EVEN_BITS);
    }

    private static long computeSide(long order) throws EvaluationException {
        if (order < 0 || order > MAX_ORDER) {
            throw new EvaluationException(
                    "HEALPix order must be from 0 to " + MAX_ORDER + ", but is " + order + "; NSIDE is 2^order");
        }
        return 1L << order;
    }
}

package org.australis.client.lifecycle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The values that the rows of one alert have had in one key term with a tolerance. A point is one number, of which only
 * the minimum and maximum are kept, or the longitude and latitude of a sky position in degrees.
 */
final class KeyExtent {
    /** Exceeds the rounding error of {@link #computeSeparation}, so that the limit is inclusive on every platform. */
    private static final double SEPARATION_MARGIN_DEGREES = 1e-12;

    private final List<List<BigDecimal>> points;

    KeyExtent(List<List<BigDecimal>> points) {
        this.points = new ArrayList<>(points);
    }

    static KeyExtent readState(WireReader reader) {
        return new KeyExtent(reader.readList(point -> point.readList(KeyExtent::readCoordinate)));
    }

    private static BigDecimal readCoordinate(WireReader reader) {
        try {
            return new BigDecimal(reader.readString());
        } catch (NumberFormatException _) {
            throw AustralisException.corrupt("a coordinate of a stored alert is not a decimal number");
        }
    }

    void writeState(WireWriter writer) {
        writer.writeList(
                points, (_, point) -> writer.writeList(point, (_, value) -> writer.writeString(value.toString())));
    }

    /** Returns whether {@code point} is within {@code limit} of every point that has been added. */
    boolean acceptsPoint(List<BigDecimal> point, BigDecimal limit) {
        return points.stream()
                .allMatch(other -> point.size() == 1
                        ? point.getFirst().subtract(other.getFirst()).abs().compareTo(limit) <= 0
                        : computeSeparation(point, other) <= limit.doubleValue() + SEPARATION_MARGIN_DEGREES);
    }

    void addPoint(List<BigDecimal> point) {
        if (!points.contains(point)) {
            points.add(point);
        }
        if (point.size() == 1 && points.size() > 2) {
            points.sort(Comparator.comparing(List::getFirst));
            points.remove(1);
        }
    }

    /** The haversine formula, in degrees. */
    private static double computeSeparation(List<BigDecimal> first, List<BigDecimal> second) {
        double firstLatitude = Math.toRadians(first.getLast().doubleValue());
        double secondLatitude = Math.toRadians(second.getLast().doubleValue());
        double longitudeDifference = Math.toRadians(first.getFirst().doubleValue())
                - Math.toRadians(second.getFirst().doubleValue());
        double haversine = Math.pow(Math.sin((firstLatitude - secondLatitude) / 2), 2)
                + Math.cos(firstLatitude) * Math.cos(secondLatitude) * Math.pow(Math.sin(longitudeDifference / 2), 2);
        return Math.toDegrees(2 * Math.asin(Math.sqrt(Math.clamp(haversine, 0, 1))));
    }
}

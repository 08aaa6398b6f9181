package org.australis.core.schema;

import java.math.BigDecimal;
import java.util.List;

/**
 * How far two rows of one alert may differ in a part of the query's key.
 *
 * @param columns the index of one column, or those of the longitude and the latitude of a sky position
 * @param limit inclusive: nanoseconds for a TIMESTAMP or INTERVAL, degrees for a sky position, else the column's unit
 */
public record KeyTolerance(List<Integer> columns, BigDecimal limit) {
    /** Gives equal limits one representation. */
    public KeyTolerance {
        limit = limit.stripTrailingZeros();
    }
}

package org.australis.engine.session;

import java.util.Objects;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.Expression;
import org.australis.engine.state.OrderedBits;

/** Decides whether two values of a LONG or DOUBLE column are close enough to link their rows. */
final class ValueTolerance {
    private final boolean isDouble;
    private final double doubleLimit;
    private final long exactLimit;

    ValueTolerance(Expression.Literal tolerance) {
        String text = Objects.requireNonNull(tolerance.value());
        isDouble = tolerance.type().physicalType() == PhysicalType.DOUBLE;
        doubleLimit = isDouble ? Double.parseDouble(text) : 0;
        exactLimit = isDouble ? 0 : Long.parseLong(text);
    }

    /** Returns a code whose signed order is that of the values. 0.0 and -0.0 have one code. */
    static long encodeValue(Column values, int row) {
        return values instanceof Column.Doubles doubles
                ? OrderedBits.encodeDouble(doubles.values()[row] + 0.0)
                : ((Column.Longs) values).values()[row];
    }

    /** Compares two codes. Equal values always match, also NaN and the infinities. */
    boolean matchesCodes(long first, long second) {
        if (!isDouble) {
            return Long.compareUnsigned(Math.max(first, second) - Math.min(first, second), exactLimit) <= 0;
        }
        return first == second
                || Math.abs(OrderedBits.decodeDouble(first) - OrderedBits.decodeDouble(second)) <= doubleLimit;
    }
}

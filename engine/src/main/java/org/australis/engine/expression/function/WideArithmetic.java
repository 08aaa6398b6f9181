package org.australis.engine.expression.function;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.value.NumberParser;
import org.australis.core.value.WideDecimals;

/**
 * Operations on decimals of more than 18 digits, which are computed as BigDecimals. Between operations a value has the form of
 * {@link WideDecimals} or, for {@link DataType#ARBITRARY_DECIMAL}, is its shortest text.
 */
public final class WideArithmetic {
    private static final MathContext QUOTIENT_PRECISION = new MathContext(DataType.MAX_WIDE_PRECISION);

    private WideArithmetic() {}

    public static BigDecimal decodeDecimal(Text value, DataType type) throws EvaluationException {
        return type.isArbitraryDecimal()
                ? parseDecimal(value)
                : new BigDecimal(WideDecimals.decodeUnscaled(value.data(), value.from()), type.scale());
    }

    /** Rounds half away from zero to the scale of {@code type}. */
    public static Text encodeDecimal(BigDecimal value, DataType type) throws EvaluationException {
        if (type.isArbitraryDecimal()) {
            return Text.encode(value.stripTrailingZeros().toString());
        }
        BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > type.precision()) {
            throw new EvaluationException(value + " is out of range for " + type);
        }
        return new Text(WideDecimals.encodeUnscaled(rounded.unscaledValue()), 0, WideDecimals.BYTE_COUNT);
    }

    public static BigDecimal parseDecimal(Text text) throws EvaluationException {
        try {
            return NumberParser.parseDecimal(text.toString(), "number");
        } catch (AustralisException exception) {
            throw new EvaluationException(exception);
        }
    }

    public static Text formatDecimal(BigDecimal value) {
        return Text.encode(value.toPlainString());
    }

    public static double convertToDouble(BigDecimal value) {
        return value.doubleValue();
    }

    public static long compareDecimals(BigDecimal left, BigDecimal right) {
        return left.compareTo(right);
    }

    public static BigDecimal selectGreatest(BigDecimal left, BigDecimal right) {
        return left.max(right);
    }

    public static BigDecimal selectLeast(BigDecimal left, BigDecimal right) {
        return left.min(right);
    }

    /** Rounds to 38 significant digits. */
    public static BigDecimal divide(BigDecimal left, BigDecimal right) throws EvaluationException {
        ExactArithmetic.checkDivisor(right.signum() == 0);
        return left.divide(right, QUOTIENT_PRECISION);
    }

    public static BigDecimal negate(BigDecimal value) {
        return value.negate();
    }

    public static BigDecimal computeAbsolute(BigDecimal value) {
        return value.abs();
    }

    public static BigDecimal computeSign(BigDecimal value) {
        return BigDecimal.valueOf(value.signum());
    }

    /** Rounds to {@code digitCount} fractional digits. */
    public static BigDecimal round(BigDecimal value, long digitCount, RoundingMode mode) {
        // ROUND and TRUNCATE give zero at this scale and every lower one, at a cost that grows with its magnitude.
        int minimumScale = Math.min(0, value.scale() - value.precision() - 1);
        return value.setScale(Math.clamp(digitCount, minimumScale, value.scale()), mode);
    }
}

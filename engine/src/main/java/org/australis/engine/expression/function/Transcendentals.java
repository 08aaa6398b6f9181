package org.australis.engine.expression.function;

/** The {@link StrictMath} functions that have a restricted domain. Generated code calls the others directly. */
public final class Transcendentals {
    private Transcendentals() {}

    public static double computeLn(double value) throws EvaluationException {
        return StrictMath.log(checkDomain("LN", value, value <= 0));
    }

    public static double computeLog10(double value) throws EvaluationException {
        return StrictMath.log10(checkDomain("LOG10", value, value <= 0));
    }

    public static double computeLog2(double value) throws EvaluationException {
        // Separating the exponent makes the result exact for powers of two.
        int exponent = Math.getExponent(checkDomain("LOG2", value, value <= 0) * Math.sqrt(2));
        return exponent + StrictMath.log(Math.scalb(value, -exponent)) / StrictMath.log(2);
    }

    public static double computeAsin(double value) throws EvaluationException {
        return StrictMath.asin(checkDomain("ASIN", value, Math.abs(value) > 1));
    }

    public static double computeAcos(double value) throws EvaluationException {
        return StrictMath.acos(checkDomain("ACOS", value, Math.abs(value) > 1));
    }

    public static double computePower(double base, double exponent) throws EvaluationException {
        if ((base == 0 && exponent < 0) || (base < 0 && Math.floor(exponent) < exponent)) {
            throw new EvaluationException("(" + base + ", " + exponent + ") is outside the domain of POWER");
        }
        return StrictMath.pow(base, exponent);
    }

    private static double checkDomain(String function, double value, boolean isOutside) throws EvaluationException {
        if (isOutside) {
            throw new EvaluationException(value + " is outside the domain of " + function);
        }
        return value;
    }
}

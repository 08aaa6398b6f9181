package org.australis.engine.model;

import java.util.function.DoubleUnaryOperator;
import java.util.function.UnaryOperator;
import org.australis.core.value.Values;

/** Functions of the values of one row. None modifies its argument. */
final class Vectors {
    private Vectors() {}

    static double[] mapValues(double[] values, DoubleUnaryOperator function) {
        double[] result = new double[values.length];
        for (int index = 0; index < result.length; index++) {
            result[index] = function.applyAsDouble(values[index]);
        }
        return result;
    }

    /** The weight of input i for output j is {@code weights[j * values.length + i]}. */
    static double[] multiplyMatrix(double[] values, double[] weights) {
        double[] result = new double[weights.length / values.length];
        for (int output = 0, offset = 0; output < result.length; output++, offset += values.length) {
            double sum = 0;
            for (int input = 0; input < values.length; input++) {
                sum += values[input] * weights[offset + input];
            }
            result[output] = sum;
        }
        return result;
    }

    static double computeSigmoid(double value) {
        return 1 / (1 + StrictMath.exp(-value));
    }

    static double[] computeSoftmax(double[] values) {
        double maximum = values[findMaximum(values)];
        return normalizeSum(mapValues(values, value -> StrictMath.exp(value - maximum)));
    }

    /** Divides by the sum of the magnitudes, unless that is 0. */
    static double[] normalizeSum(double[] values) {
        double sum = 0;
        for (double value : values) {
            sum += Math.abs(value);
        }
        double divisor = sum == 0 ? 1 : sum;
        return mapValues(values, value -> value / divisor);
    }

    /** Returns the index of the first greatest value. */
    static int findMaximum(double[] values) {
        int best = 0;
        for (int index = 1; index < values.length; index++) {
            best = values[index] > values[best] ? index : best;
        }
        return best;
    }

    /** Returns the function that the attribute post_transform names. */
    static UnaryOperator<double[]> parsePostTransform(OnnxNode node) {
        String name = node.getString("post_transform", "NONE");
        return switch (name) {
            case "NONE" -> UnaryOperator.identity();
            case "LOGISTIC" -> scores -> mapValues(scores, Vectors::computeSigmoid);
            case "SOFTMAX" -> Vectors::computeSoftmax;
            default ->
                throw node.createError(
                        "has the post_transform " + Values.quoteText(name) + "; expected NONE, LOGISTIC or SOFTMAX");
        };
    }
}

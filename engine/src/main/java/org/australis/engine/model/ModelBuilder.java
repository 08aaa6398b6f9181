package org.australis.engine.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.australis.core.AustralisException;

/** Collects the steps of a {@link Model}. Each step computes one vector for the current row from earlier ones. */
final class ModelBuilder {
    private static final int MAX_STEP_COUNT = 2000;
    private static final int MAX_WIDTH = 4096;

    private final List<Model.Step> steps = new ArrayList<>();

    /**
     * A tensor whose first axis is the batch, or a constant that is equal for all rows.
     *
     * @param slot the index of its step plus one, or 0 for the features
     * @param rank 1 for the shape [batch], 2 for [batch, width], and 0 for a constant
     */
    record Value(int slot, int width, int rank) {}

    Value addStep(int width, int rank, Model.Step step) {
        if (steps.size() == MAX_STEP_COUNT || width < 1 || width > MAX_WIDTH) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a model has at most " + MAX_STEP_COUNT + " operations, each with 1 to " + MAX_WIDTH
                            + " values for a row");
        }
        steps.add(step);
        return new Value(steps.size(), width, rank);
    }

    Value addConstant(double[] values) {
        return addStep(values.length, 0, _ -> values);
    }

    Value addFunction(Value input, int width, UnaryOperator<double[]> function) {
        return addStep(width, 2, slots -> function.apply(slots[input.slot()]));
    }

    Value addElementwise(Value input, DoubleUnaryOperator function) {
        return addStep(input.width(), input.rank(), slots -> Vectors.mapValues(slots[input.slot()], function));
    }

    /** An operand with one value is broadcast. */
    Value addElementwise(OnnxNode node, Value left, Value right, DoubleBinaryOperator function) {
        int width = Math.max(left.width(), right.width());
        int rank = Math.max(left.rank(), right.rank());
        node.requireValid(
                Stream.of(left, right)
                                .allMatch(operand -> (operand.width() == 1 || operand.width() == width)
                                        && (operand.rank() == 0 || operand.rank() == rank))
                        && (rank != 1 || width == 1),
                "combines shapes that do not match within a row");
        int leftStride = left.width() == 1 ? 0 : 1;
        int rightStride = right.width() == 1 ? 0 : 1;
        return addStep(width, rank, slots -> {
            double[] result = new double[width];
            for (int index = 0; index < width; index++) {
                result[index] = function.applyAsDouble(
                        slots[left.slot()][index * leftStride], slots[right.slot()][index * rightStride]);
            }
            return result;
        });
    }

    /** Adds {@code offsets}, unless there is none. */
    Value addOffsets(OnnxNode node, Value input, double[] offsets) {
        return offsets.length == 0 ? input : addElementwise(node, input, addConstant(offsets), Double::sum);
    }

    /** Returns the label of the greatest score. */
    Value addLabel(Value scores, double[] labels) {
        return addStep(1, 1, slots -> new double[] {labels[Vectors.findMaximum(slots[scores.slot()])]});
    }

    Value addConcatenation(List<Value> inputs) {
        int width = (int) Math.min(inputs.stream().mapToLong(Value::width).sum(), Integer.MAX_VALUE);
        return addStep(width, 2, slots -> {
            double[] result = new double[width];
            int offset = 0;
            for (Value input : inputs) {
                System.arraycopy(slots[input.slot()], 0, result, offset, input.width());
                offset += input.width();
            }
            return result;
        });
    }

    Model buildModel(int inputCount, List<Value> outputs) {
        Value output = addConcatenation(outputs);
        return new Model(inputCount, output.width(), List.copyOf(steps));
    }
}

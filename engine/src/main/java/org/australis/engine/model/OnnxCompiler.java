package org.australis.engine.model;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;
import org.australis.engine.model.ModelBuilder.Value;
import org.jspecify.annotations.Nullable;

/** Translates an ONNX graph in which no row of the batch affects another. Any other graph is refused, with the operator named. */
final class OnnxCompiler {
    private static final int MODEL_GRAPH = 7;
    private static final int GRAPH_NODE = 1;
    private static final int GRAPH_INITIALIZER = 5;
    private static final int GRAPH_INPUT = 11;
    private static final int GRAPH_OUTPUT = 12;
    private static final int VALUE_NAME = 1;
    private static final int VALUE_TYPE = 2;
    private static final int TYPE_TENSOR = 1;
    private static final int TENSOR_ELEMENT_TYPE = 1;
    private static final int TENSOR_SHAPE = 2;
    private static final int SHAPE_DIMENSION = 1;
    private static final int DIMENSION_VALUE = 1;

    private final ModelBuilder builder = new ModelBuilder();
    private final Map<String, ConstantTensor> constants = new HashMap<>();
    private final Map<String, Value> values = new HashMap<>();
    private int inputCount;

    private OnnxCompiler() {}

    static Model compileModel(byte[] bytes) {
        return new OnnxCompiler()
                .compileGraph(
                        ProtoMessage.parseMessage(ByteString.copyFrom(bytes)).getMessage(MODEL_GRAPH));
    }

    private Model compileGraph(ProtoMessage graph) {
        graph.listMessages(GRAPH_INITIALIZER)
                .forEach(tensor -> constants.put(ConstantTensor.getName(tensor), ConstantTensor.parseTensor(tensor)));
        graph.listMessages(GRAPH_INPUT).stream()
                .filter(input -> !constants.containsKey(input.getString(VALUE_NAME)))
                .forEach(this::addInput);
        for (ProtoMessage message : graph.listMessages(GRAPH_NODE)) {
            OnnxNode node = new OnnxNode(message);
            List<String> names = node.listOutputs();
            if (node.getOperator().equals("Constant") && names.size() == 1) {
                constants.put(names.getFirst(), node.getTensor("value"));
                continue;
            }
            List<Value> results = compileNode(node);
            node.requireValid(names.size() <= results.size(), "has more than " + results.size() + " outputs");
            IntStream.range(0, names.size()).forEach(index -> values.put(names.get(index), results.get(index)));
        }
        List<String> outputs = graph.listMessages(GRAPH_OUTPUT).stream()
                .map(output -> output.getString(VALUE_NAME))
                .toList();
        if (inputCount == 0 || outputs.isEmpty() || !values.keySet().containsAll(outputs)) {
            throw AustralisException.invalid("the model is not an ONNX graph that computes outputs from inputs");
        }
        return builder.buildModel(inputCount, outputs.stream().map(values::get).toList());
    }

    /** The features are the values of all inputs, in their order. */
    private void addInput(ProtoMessage input) {
        ProtoMessage type = input.getMessage(VALUE_TYPE).getMessage(TYPE_TENSOR);
        List<ProtoMessage> shape = type.getMessage(TENSOR_SHAPE).listMessages(SHAPE_DIMENSION);
        long width = shape.size() == 2 ? shape.getLast().getInteger(DIMENSION_VALUE) : shape.size() == 1 ? 1 : 0;
        DoubleUnaryOperator conversion = findConversion(type.getInteger(TENSOR_ELEMENT_TYPE));
        if (width < 1 || width > Model.MAX_INPUT_COUNT - inputCount || conversion == null) {
            throw AustralisException.invalid("input " + Values.quoteText(input.getString(VALUE_NAME))
                    + " of the model must be a tensor of numbers with the shape [batch, features], and there are at most "
                    + Model.MAX_INPUT_COUNT + " features");
        }
        int from = inputCount;
        inputCount += (int) width;
        int to = inputCount;
        values.put(
                input.getString(VALUE_NAME),
                builder.addStep(
                        to - from,
                        shape.size(),
                        slots -> Vectors.mapValues(Arrays.copyOfRange(slots[0], from, to), conversion)));
    }

    private List<Value> compileNode(OnnxNode node) {
        return switch (node.getOperator()) {
            case "LinearRegressor" -> createMlOperators(node).compileLinearRegressor();
            case "LinearClassifier" -> createMlOperators(node).compileLinearClassifier();
            case "TreeEnsembleRegressor" -> createMlOperators(node).compileTreeRegressor();
            case "TreeEnsembleClassifier" -> createMlOperators(node).compileTreeClassifier();
            default -> List.of(compileTensorOperator(node));
        };
    }

    private MlOperators createMlOperators(OnnxNode node) {
        return new MlOperators(builder, node, getMatrix(node));
    }

    private Value compileTensorOperator(OnnxNode node) {
        return switch (node.getOperator()) {
            case "Identity", "ZipMap" -> getValue(node, 0);
            case "Add" -> combineOperands(node, Double::sum);
            case "Sub" -> combineOperands(node, (left, right) -> left - right);
            case "Mul" -> combineOperands(node, (left, right) -> left * right);
            case "Div" -> combineOperands(node, (left, right) -> left / right);
            case "Relu" -> builder.addElementwise(getValue(node, 0), value -> Math.max(value, 0));
            case "Sigmoid" -> builder.addElementwise(getValue(node, 0), Vectors::computeSigmoid);
            case "Tanh" -> builder.addElementwise(getValue(node, 0), StrictMath::tanh);
            case "Exp" -> builder.addElementwise(getValue(node, 0), StrictMath::exp);
            case "Log" -> builder.addElementwise(getValue(node, 0), StrictMath::log);
            case "LeakyRelu" -> {
                double slope = node.getFloat("alpha", 0.01);
                yield builder.addElementwise(getValue(node, 0), value -> value < 0 ? slope * value : value);
            }
            case "Cast" -> {
                DoubleUnaryOperator conversion = findConversion(node.getInteger("to", 0));
                if (conversion == null) {
                    throw node.createError("must convert to float, double, int32 or int64");
                }
                yield builder.addElementwise(getValue(node, 0), conversion);
            }
            case "MatMul" -> multiplyMatrix(node, false, 1);
            case "Gemm" -> compileGemm(node);
            case "Softmax" -> {
                requireFeatureAxis(node, -1);
                yield builder.addFunction(getMatrix(node), getMatrix(node).width(), Vectors::computeSoftmax);
            }
            case "ArgMax" -> {
                requireFeatureAxis(node, 0);
                node.requireValid(node.getInteger("select_last_index", 0) == 0, "must select the first index");
                Value index = builder.addLabel(
                        getMatrix(node),
                        IntStream.range(0, getMatrix(node).width())
                                .asDoubleStream()
                                .toArray());
                yield new Value(index.slot(), 1, node.getInteger("keepdims", 1) == 0 ? 1 : 2);
            }
            case "Concat" -> {
                requireFeatureAxis(node, 0);
                List<Value> inputs = IntStream.range(0, node.listInputs().size())
                        .mapToObj(index -> getValue(node, index))
                        .toList();
                node.requireValid(
                        inputs.stream().allMatch(input -> input.rank() == 2),
                        "needs inputs of the shape [batch, features]");
                yield builder.addConcatenation(inputs);
            }
            case "Flatten" -> {
                node.requireValid(node.getInteger("axis", 1) == 1, "must have the axis 1");
                yield new Value(getValue(node, 0).slot(), getValue(node, 0).width(), 2);
            }
            case "Reshape" -> compileReshape(node);
            case "Scaler" -> {
                Value centered = builder.addOffsets(
                        node, getMatrix(node), Vectors.mapValues(node.listFloats("offset"), offset -> -offset));
                yield builder.addElementwise(
                        builder.addElementwise(
                                node,
                                centered,
                                builder.addConstant(node.listFloats("scale")),
                                (value, scale) -> value * scale),
                        value -> (float) value);
            }
            case "Normalizer" -> {
                node.requireValid(node.getString("norm", "MAX").equals("L1"), "must have the norm L1");
                yield builder.addFunction(getMatrix(node), getMatrix(node).width(), Vectors::normalizeSum);
            }
            case "ArrayFeatureExtractor" -> compileExtractor(node);
            default ->
                throw node.createError(
                        "is not supported; a model may have tree ensembles, linear models and dense layers");
        };
    }

    private Value combineOperands(OnnxNode node, DoubleBinaryOperator function) {
        return builder.addElementwise(node, getValue(node, 0), getValue(node, 1), function);
    }

    private Value compileGemm(OnnxNode node) {
        node.requireValid(node.getInteger("transA", 0) == 0, "must not transpose the batch");
        Value product = multiplyMatrix(node, node.getInteger("transB", 0) != 0, node.getFloat("alpha", 1));
        double beta = node.getFloat("beta", 1);
        return node.getInput(2).isEmpty()
                ? product
                : builder.addElementwise(node, product, getValue(node, 2), (value, bias) -> value + beta * bias);
    }

    private Value multiplyMatrix(OnnxNode node, boolean isTransposed, double factor) {
        Value input = getMatrix(node);
        ConstantTensor matrix = getConstant(node, 1);
        int rank = matrix.shape().length;
        node.requireValid(
                (rank == 2 || (rank == 1 && !isTransposed)) && matrix.shape()[isTransposed ? 1 : 0] == input.width(),
                "has weights that do not match its input");
        int width = matrix.values().length / input.width();
        double[] weights = new double[matrix.values().length];
        Arrays.setAll(
                weights,
                index -> factor
                        * matrix.values()[
                                isTransposed ? index : index % input.width() * width + index / input.width()]);
        return builder.addStep(width, rank, slots -> Vectors.multiplyMatrix(slots[input.slot()], weights));
    }

    /** Only a shape that keeps each row apart is accepted. The size 1 of the batch is that of an exporter's example. */
    private Value compileReshape(OnnxNode node) {
        Value input = getValue(node, 0);
        double[] shape = getConstant(node, 1).values();
        boolean keepsWidth = shape.length == 1
                ? input.width() == 1
                : shape.length == 2 && (shape[1] == input.width() || (shape[0] >= 0 && shape[1] == -1));
        node.requireValid(
                input.rank() > 0 && keepsWidth && Math.abs(shape[0]) <= 1,
                "must give the shape [batch] or [batch, features]");
        return new Value(input.slot(), input.width(), shape.length);
    }

    /** Selects features by constant indexes, or else constant labels by a computed index. */
    private Value compileExtractor(OnnxNode node) {
        Value source = getValue(node, 0);
        Value indexes = getValue(node, 1);
        node.requireValid(
                source.rank() == 2 ? indexes.rank() == 0 : source.rank() == 0 && indexes.width() == 1,
                "needs constant indexes or constant values");
        return builder.addStep(
                indexes.width(),
                2,
                slots -> Vectors.mapValues(
                        slots[indexes.slot()],
                        index ->
                                index >= 0 && index < source.width() ? slots[source.slot()][(int) index] : Double.NaN));
    }

    private static void requireFeatureAxis(OnnxNode node, long defaultAxis) {
        node.requireValid(
                Math.abs(node.getInteger("axis", defaultAxis)) == 1,
                "must have the axis 1, since a row must not depend on the other rows of its batch");
    }

    private Value getMatrix(OnnxNode node) {
        Value value = getValue(node, 0);
        node.requireValid(value.rank() == 2, "needs an input of the shape [batch, features]");
        return value;
    }

    private Value getValue(OnnxNode node, int index) {
        Value value = values.get(node.getInput(index));
        if (value != null) {
            return value;
        }
        ConstantTensor constant = getConstant(node, index);
        long[] shape = constant.shape();
        node.requireValid(
                shape.length < 2 || (shape.length == 2 && shape[0] == 1),
                "has a constant with a row for each row of the batch");
        return builder.addConstant(constant.values());
    }

    private ConstantTensor getConstant(OnnxNode node, int index) {
        ConstantTensor constant = constants.get(node.getInput(index));
        if (constant == null) {
            throw node.createError("needs a constant or an earlier result as input " + (index + 1) + ", but has "
                    + Values.quoteText(node.getInput(index)));
        }
        return constant;
    }

    private static @Nullable DoubleUnaryOperator findConversion(long elementType) {
        if (elementType == ConstantTensor.INT32 || elementType == ConstantTensor.INT64) {
            return value -> (double) (long) value;
        }
        if (elementType == ConstantTensor.FLOAT) {
            return value -> (float) value;
        }
        return elementType == ConstantTensor.DOUBLE ? DoubleUnaryOperator.identity() : null;
    }
}

package org.australis.engine.model;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;

/** A NodeProto. */
final class OnnxNode {
    private static final int INPUT = 1;
    private static final int OUTPUT = 2;
    private static final int OP_TYPE = 4;
    private static final int ATTRIBUTE = 5;
    private static final int DOMAIN = 7;

    private static final int ATTRIBUTE_NAME = 1;
    private static final int FLOAT = 2;
    private static final int INTEGER = 3;
    private static final int STRING = 4;
    private static final int TENSOR = 5;
    private static final int FLOATS = 7;
    private static final int INTEGERS = 8;
    private static final int STRINGS = 9;

    private final ProtoMessage message;
    private final Map<String, ProtoMessage> attributes = new HashMap<>();

    OnnxNode(ProtoMessage message) {
        this.message = message;
        message.listMessages(ATTRIBUTE)
                .forEach(attribute -> attributes.put(attribute.getString(ATTRIBUTE_NAME), attribute));
    }

    /** Returns the operator's name, after its domain unless that is a standard one. */
    String getOperator() {
        String domain = message.getString(DOMAIN);
        return (Set.of("", "ai.onnx", "ai.onnx.ml").contains(domain) ? "" : domain + ".") + message.getString(OP_TYPE);
    }

    /** Returns an empty name for an absent input. */
    String getInput(int index) {
        List<String> inputs = listInputs();
        return index < inputs.size() ? inputs.get(index) : "";
    }

    List<String> listInputs() {
        return message.listStrings(INPUT);
    }

    List<String> listOutputs() {
        return message.listStrings(OUTPUT);
    }

    long getInteger(String name, long defaultValue) {
        ProtoMessage attribute = attributes.get(name);
        return attribute == null ? defaultValue : attribute.getInteger(INTEGER);
    }

    double getFloat(String name, double defaultValue) {
        ProtoMessage attribute = attributes.get(name);
        return attribute == null
                ? defaultValue
                : Arrays.stream(attribute.listFloats(FLOAT)).findFirst().orElse(0);
    }

    String getString(String name, String defaultValue) {
        ProtoMessage attribute = attributes.get(name);
        return attribute == null ? defaultValue : attribute.getString(STRING);
    }

    ConstantTensor getTensor(String name) {
        ProtoMessage attribute = attributes.get(name);
        if (attribute == null) {
            throw createError("lacks the attribute " + name);
        }
        return ConstantTensor.parseTensor(attribute.getMessage(TENSOR));
    }

    long[] listIntegers(String name) {
        ProtoMessage attribute = attributes.get(name);
        return attribute == null ? new long[0] : attribute.listIntegers(INTEGERS);
    }

    /** The attribute may also be a tensor with the suffix {@code _as_tensor}. */
    double[] listFloats(String name) {
        if (attributes.containsKey(name + "_as_tensor")) {
            return getTensor(name + "_as_tensor").values();
        }
        ProtoMessage attribute = attributes.get(name);
        return attribute == null ? new double[0] : attribute.listFloats(FLOATS);
    }

    List<String> listStrings(String name) {
        ProtoMessage attribute = attributes.get(name);
        return attribute == null ? List.of() : attribute.listStrings(STRINGS);
    }

    /** Returns the label of each class of a classifier. That of a text label is its index. */
    double[] listLabels(String integerAttribute) {
        long[] labels = listIntegers(integerAttribute);
        return (labels.length > 0
                        ? LongStream.of(labels)
                        : LongStream.range(0, listStrings("classlabels_strings").size()))
                .asDoubleStream()
                .toArray();
    }

    /** {@code problem} continues "the operator X of the model". */
    void requireValid(boolean isValid, String problem) {
        if (!isValid) {
            throw createError(problem);
        }
    }

    AustralisException createError(String problem) {
        return AustralisException.invalid(
                "the operator " + Values.quoteText(getOperator()) + " of the model " + problem);
    }
}

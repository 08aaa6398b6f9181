package org.australis.engine.model;

import java.util.List;
import org.australis.engine.model.ModelBuilder.Value;

/** The linear models and tree ensembles of the domain ai.onnx.ml. A classifier gives its label and then its scores. */
record MlOperators(ModelBuilder builder, OnnxNode node, Value input) {
    List<Value> compileLinearRegressor() {
        return List.of(applyPostTransform(computeLinearScores()));
    }

    List<Value> compileLinearClassifier() {
        double[] labels = node.listLabels("classlabels_ints");
        Value scores = computeLinearScores();
        node.requireValid(scores.width() == labels.length, "must have one row of coefficients for each class");
        return List.of(builder.addLabel(scores, labels), applyPostTransform(scores));
    }

    List<Value> compileTreeRegressor() {
        int targetCount = Math.clamp(node.getInteger("n_targets", 1), 0, Integer.MAX_VALUE);
        TreeEnsemble trees = new TreeEnsemble(node, "target", input.width(), targetCount);
        String function = node.getString("aggregate_function", "SUM");
        node.requireValid(
                function.equals("SUM") || function.equals("AVERAGE"),
                "must have the aggregate_function SUM or AVERAGE");
        Value sums = builder.addFunction(input, targetCount, trees::sumLeaves);
        Value scores = function.equals("SUM") ? sums : builder.addElementwise(sums, sum -> sum / trees.getTreeCount());
        return List.of(applyPostTransform(builder.addOffsets(node, scores, node.listFloats("base_values"))));
    }

    List<Value> compileTreeClassifier() {
        double[] labels = node.listLabels("classlabels_int64s");
        double[] baseValues = node.listFloats("base_values");
        TreeEnsemble trees = new TreeEnsemble(node, "class", input.width(), labels.length);
        Value sums = builder.addFunction(input, labels.length, trees::sumLeaves);
        Value scores;
        if (labels.length == 2 && trees.hasSingleTarget()) {
            // The leaves have only the second class's probability or margin, whichever index they name.
            node.requireValid(baseValues.length <= 1, "must have at most one base value for two classes");
            double base = baseValues.length == 0 ? 0 : baseValues[0];
            double total = trees.hasNegativeWeight()
                            || !node.getString("post_transform", "NONE").equals("NONE")
                    ? 0
                    : 1;
            scores = builder.addFunction(sums, 2, values -> {
                double score = values[0] + values[1] + base;
                return new double[] {total - score, score};
            });
        } else {
            node.requireValid(
                    baseValues.length == 0 || baseValues.length == labels.length,
                    "must have one base value for each class");
            scores = builder.addOffsets(node, sums, baseValues);
        }
        return List.of(builder.addLabel(scores, labels), applyPostTransform(scores));
    }

    private Value computeLinearScores() {
        double[] coefficients = node.listFloats("coefficients");
        node.requireValid(coefficients.length % input.width() == 0, "has coefficients that do not match its input");
        Value products = builder.addFunction(
                input, coefficients.length / input.width(), values -> Vectors.multiplyMatrix(values, coefficients));
        return builder.addOffsets(node, products, node.listFloats("intercepts"));
    }

    private Value applyPostTransform(Value scores) {
        return builder.addFunction(scores, scores.width(), Vectors.parsePostTransform(node));
    }
}

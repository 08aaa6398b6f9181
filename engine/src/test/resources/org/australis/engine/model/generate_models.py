"""Writes the models of ModelTest, and what ONNX Runtime computes for them. Needs scikit-learn, skl2onnx and onnxruntime."""

from pathlib import Path

import numpy as np
import onnxruntime
from onnx import TensorProto, helper, numpy_helper
from skl2onnx import to_onnx
from sklearn import ensemble, linear_model, neural_network, pipeline, preprocessing

FEATURE_COUNT = 3
generator = np.random.default_rng(1)
features = generator.normal(size=(200, FEATURE_COUNT)).astype(np.float32)
amounts = features @ [1, -2, 0.5] + features[:, 0] * features[:, 1]
two_classes, three_classes = (amounts > 0).astype(int), 10 * np.digitize(amounts, [-1, 1])
TREES = {"n_estimators": 4, "max_depth": 3, "random_state": 1}
LAYERS = {"hidden_layer_sizes": (5, 4), "solver": "lbfgs", "max_iter": 30, "random_state": 1}
ESTIMATORS = {
    "forest-2": (ensemble.RandomForestClassifier(**TREES), two_classes),
    "forest-3": (ensemble.RandomForestClassifier(**TREES), three_classes),
    "forest": (ensemble.RandomForestRegressor(**TREES), amounts),
    "boosting-2": (ensemble.GradientBoostingClassifier(**TREES), two_classes),
    "boosting-3": (ensemble.GradientBoostingClassifier(**TREES), three_classes),
    "boosting": (ensemble.GradientBoostingRegressor(**TREES), amounts),
    "linear-2": (pipeline.make_pipeline(preprocessing.StandardScaler(), linear_model.LogisticRegression()), two_classes),
    "linear-3": (linear_model.LogisticRegression(), three_classes),
    "linear": (linear_model.Ridge(), amounts),
    "network-2": (neural_network.MLPClassifier(**LAYERS), two_classes),
    "network-3": (neural_network.MLPClassifier(activation="tanh", **LAYERS), three_classes),
    "network": (neural_network.MLPRegressor(**LAYERS), amounts),
}


def build_graph(nodes, **shapes):
    constants = [numpy_helper.from_array(generator.normal(size=shape).astype(np.float32), name) for name, shape in shapes.items()]
    inputs = [helper.make_tensor_value_info("X", TensorProto.FLOAT, [None, FEATURE_COUNT])]
    graph = helper.make_graph(nodes, "graph", inputs, [helper.make_tensor_value_info("Y", TensorProto.FLOAT, None)], constants)
    return helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 13)])


def write_model(name, model):
    Path(__file__).with_name(f"{name}.onnx").write_bytes(model.SerializeToString())


def write_results(name, model):
    rows = generator.normal(size=(12, FEATURE_COUNT)).astype(np.float32)
    outputs = onnxruntime.InferenceSession(model.SerializeToString()).run(None, {"X": rows})
    outputs = [[list(row.values()) for row in output] if isinstance(output, list) else output for output in outputs]
    np.savetxt(Path(__file__).with_name(f"{name}.csv"), np.column_stack([rows, *outputs]), fmt="%.9g", delimiter=",")


models = {name: to_onnx(estimator.fit(features, targets), features[:1]) for name, (estimator, targets) in ESTIMATORS.items()}
models["gemm"] = build_graph(
    [
        helper.make_node("Gemm", ["X", "first", "bias"], ["hidden"], transB=1, alpha=0.5, beta=2.0),
        helper.make_node("LeakyRelu", ["hidden"], ["active"]),
        helper.make_node("Gemm", ["active", "second"], ["scores"]),
        helper.make_node("Softmax", ["scores"], ["Y"]),
    ],
    first=(4, FEATURE_COUNT),
    bias=4,
    second=(4, 2),
)
for name, model in models.items():
    write_model(name, model)
    write_results(name, model)
write_model("random", build_graph([helper.make_node("RandomNormalLike", ["X"], ["Y"])]))
write_model("batch-softmax", build_graph([helper.make_node("Softmax", ["X"], ["Y"], axis=0)]))
external = build_graph([helper.make_node("Add", ["X", "bias"], ["Y"])], bias=FEATURE_COUNT)
external.graph.initializer[0].external_data.add(key="location", value="weights.bin")
write_model("external", external)

# Models are evaluated in Java

## Problem

Replicas and replays must give the same bits, on any CPU and at any batch edges.

## Options

| Option | Verdict |
|---|---|
| ONNX Runtime | Rejected without a measurement. It selects its kernels by instruction set and shape, and promises no equal bits. It would also parse uploaded files in native code inside a node. |
| An evaluator for trees, linear models and dense networks | Chosen. It computes each row alone, in `double`s with `StrictMath` and a fixed order of additions. 13 models, most exported from scikit-learn, agree with ONNX Runtime within 2e-5 (`ModelTest`). |
| A store of files by hash | Not built. It needs its own replication, backup and restore. |
| The compressed file in the catalog entry and the plan | Chosen. A stored plan replays without the catalog's entry. The cost is a limit of 1 MiB, and a copy for each query. |

A SQL function is inlined when a query is planned. Functions and models that are in use cannot change, so planning a
query's stored SQL again gives the same meaning.

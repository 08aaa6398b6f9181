# Modules by concept

## Problem

DPC lay in four packages of three modules (`dpc`, `protocol.feed`, `protocol.exchange`, `cluster.fragment`). `cluster` also held the
catalog and the ingest log, so nothing kept the three apart, and `protocol` mixed sessions, disk files and messages. The result is the
table in [the architecture](../docs/architecture.md#modules). Earlier entries use the old names:

| Was | Is |
|---|---|
| `protocol`, `protocol.session`, `protocol.rpc` | `transport`, `transport.session`, `transport.rpc` |
| `protocol.feed`, `protocol.exchange`, `dpc` | `dataflow.feed`, `dataflow.exchange`, `dataflow.lane` |
| `cluster.fragment` | `dataflow`, `dataflow.scan`, `dataflow.deployment` |
| `cluster.catalog`, `.metadata`, `.placement`, `.operations`, `.security` | `catalog` and its subpackages |
| `cluster.ingest` | `ingest` |
| `cluster`, `cluster.admin` | `node`, `node.admin` |

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A subscriber runs `FeedReceiver` and `Feed` | One package tree, `org.australis.dataflow`, in two Maven modules | One module: the client library would depend on the engine and on Raft. |
| The client API exposes `MissingInput`, `FeedState`, `ClusterStatus`, `Principal` and `Hole` | `protocol` stays, below `transport`, with only messages and value types | Moving them breaks users' imports. `protocol` above `transport` is a cycle, since sessions check a `Principal`. |
| Who assembles a node | `node`, which does no I/O of its own; `server` runs it on real I/O | `server`: the simulation would depend on HTTP and metrics, and its tests would wait for the server's. |
| A `log` module | None | The logs of ingest, feeds and spools share only `core.storage`, so it would be empty. |
| Packages for stages and recovery | Both stay in `dataflow` | Download, upload, repair and the exchanges with peers call `StageReplica`, which calls them. A division would be a cycle of public classes. |
| Test fixtures of several modules | Test jars of the modules that own them | `testkit`: the tests of `transport` use it, so it cannot depend on `transport`. |

Three dependencies pointed the wrong way, and were removed first:

- The ingest store implemented an interface of the lanes. It is now `core.time.InputProgress`.
- Placement read the parser's `QueryOptions`. It now has `PlacementOptions`. Maven builds a module only after the tests of its dependencies,
  so with that edge the tests of `catalog`, `ingest`, `dataflow` and `node` would all have run in series after those of `sql`.
- `DeployedQuery` reached `StageReplica` through the memory quota, which is now in `Capacities`.

## Checks

Twelve soak seeds gave the same hash of all frames before and after the move. Lint and tests up to `cluster` and up to `node`, run
once side by side on one saturated machine, both took 372 s for the same 1,799 tests. Of the public signatures of the client, only the
undocumented `AustralisClient.attach`, which the server calls, changed: `Endpoint` is now in `transport`.

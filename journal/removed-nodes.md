# Removed nodes and bridges

## Problem

A removed node kept `bridge.secret`, which proves any node's name. With a read token it could read intermediate feeds, and report
false checkpoints, which permit trimming. It also stayed ready and served clients with tokens that it could no longer update, and
the other nodes kept dialling it. Bridge nonces came from a `SplittableRandom`, whose output reveals its state.

All four cases of `RemovedNodeTest` failed before the change: the node was ready, and the bridged sessions stayed open.

## Options

Bridges are due to be deleted, so each fix is the smallest that closes its gap.

| Gap | Option | Outcome |
|---|---|---|
| The secret | Refuse the removed node's name | Already done, and useless: the node can claim another name. |
| | A key in the catalog that changes after each removal | Needs a second transaction that the removed node provably does not receive. Not built. |
| | No bridges while `cluster.yaml` lists a removed node; the update that omits it replaces the secret (chosen) | No new state. Between the removal and the rolling restart, a split that only a subscriber spans leaves more input missing. |
| Checkpoints | A consumer sends none over a bridge, and a producer closes a bridged session that does (chosen) | The producer trims later, once a direct path works. |
| Readiness | Read the node's own catalog entry | Not sufficient: its watches are closed before the entry arrives, or it was down. |
| | A flag in the refusal of its handshake (chosen, with the entry) | It learns within a second of reaching any node. It is ignored on a bridge. |
| Nonces | A real process uses `SecureRandom` for all of its randomness (chosen) | No caller is on the data path, and the simulation keeps its seeded generator. No test covers this. |

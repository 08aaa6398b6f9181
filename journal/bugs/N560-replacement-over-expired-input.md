# N560: A replacement cannot keep sessions, clusters, throttles and `LAG` over expired input

Status: fixed

- **Found by** the history tester, a model. With unchanged SQL, no fault and no `start`, a query that was older than its table's retention lost its open session, and its other stable rows differed from those of a twin.
- **Cause.** The new version got the oldest retained input as its start. These operators can differ from an earlier start for any length of time.
- **Changed.** The statement is refused unless it gives a `start`, which defines those rows. So is the continuation of a failed version. A temporal join is exact, and a query that has lost its state has none to keep.
- **Open, not built.** Passing the state to the new version: it needs an equal plan, and a checkpoint of every stage at the boundary.
- **Cost.** Each replacement of such a query needs a `start` once its previous one has expired.
- **Tests.** `UnboundedReplacementTest.replacementResetsStateOverExpiredInputOnlyIfItGivesAStart`, and `replacementWithTheSameSqlKeepsStateOverExpiredInput`, which is expected to fail.
- **Closed.** A statement with an equal plan and equal options keeps the running version if a new one would lose state. The refusal of any other is right. Where no state is lost, equal SQL still
  creates a version, since that is how a query is placed again and programs parse the boundary from the reply.

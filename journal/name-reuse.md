# Name reuse

## Problem

A name can denote two queries in turn, and two kinds of client give only the name.

- An HTTP statement that a proxy has delayed purged the newer query (N240).
- A reader that resumed by time at a cut-off node got stable rows of the older one (N246).

In both cases a node cannot tell the two histories apart. So it must refuse, or one history must be impossible.

## Delayed statements

| Option | Result |
|---|---|
| `PauseGuard`: distrust requests for 2 s after a pause of the node | A guess, which missed every delay outside the node. Deleted. |
| Require a catalog version for every drop and replacement | Breaks every `curl` script that has one. |
| Require it only for `PURGE` | A delayed `DROP QUERY` could still stop the newer query. |
| **Accept it everywhere, and require it where the name is ambiguous** | Chosen. |

`ReleasedNameEntry` remembers each purged or dropped name. A statement on the first object of a name cannot be meant for another, so it needs no version. Statements that
delete data are stricter: `IF EXISTS` may have been sent before the first creation, and a purge before a replacement. A replacement or plain drop of a query that has been replaced
needs the version too ([U16](bugs/U16-delayed-replacement.md)).

The catalog keeps 5,000 such names. After that all count as reused, which bounds its size without forgetting one.

## Delayed stream statements

A delayed `PAUSE` overrode a later `RESUME`, and a delayed `ABANDON HOLES` gave up a later hole.

| Option | Result |
|---|---|
| Record each change in the catalog, and use `catalog_version` | `ALTER STREAM` works without a catalog majority, and such a change would be missed. |
| A version from the primary's memory | A `PAUSE` often causes a takeover, which would void it. |
| A request for the versions of all streams before each script | It waits for every cut-off region. |
| **A count per stream in the log. The refusal names a digest of the counts and holes, and the client repeats the request.** | Chosen. Only a client that still waits repeats it. |

A first pause and its resumption need no version, as for names. A statement that changes nothing is logged too, so that it cancels a delayed one.
Tests: `HttpApiTest.delayedStreamStatementOverridesNoLaterOne` and `delayedAbandonmentKeepsALaterHole`.

## Stale nodes

| Option | Result |
|---|---|
| Serve a reader without an id only at a node that the leader has confirmed | Tried earlier: no new subscriber gets a row in a cut-off region. |
| Refuse the name until every node has the purge | One node of 300 that is down blocks every purge and creation. So does a paused coordinator, just when the operator repeats the script. |
| **Refuse it until every node that may have the record has the purge** | Chosen. |

A stale node without the record names the old replicas, which no longer serve it. An evicted replica can still serve it, so each stage lists its former nodes. They are unknown for
queries of earlier releases and for expired versions, and then all nodes count. The voters collect confirmations in the background, so that a later outage does not block the name.

A cut-off node still serves a purged query until it heals. Those are true rows of the only query of that name.

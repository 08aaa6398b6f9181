# Replacing the replicas of a lost region

## Problem

A region's monitor watched only its own nodes. A destroyed region therefore left every fragment that it hosted with one
replica for ever, and the last checkpoints of its replicas kept all upstream logs from being trimmed. A region of one node,
or one whose first three nodes were down, had the same defect.

No node can tell a destroyed region from one that is cut off and still serves its own subscribers.

## Options

They were weighed on paper; only the chosen ones were built.

| Who watches | Verdict |
|---|---|
| An operator declares the region lost | The record has one copy until someone notices. |
| Every monitor probes every region | 132 probes per round at 12 regions, and all monitors race for the same transaction. |
| Each monitor probes its successors on a ring, up to the first that answers | Chosen: 12 probes per round, and one owner per lost region. |

A monitor without a catalog majority resets its timers. Otherwise the small side of a split would declare all others lost,
and its pending transaction would commit at the moment of healing.

The timeout is 15 minutes, against 60 s for a node. An early eviction is safe, since an evicted replica serves its region
until it learns of it. But each replica is then copied twice across the WAN, and splits of minutes are the ordinary fault.

| When the region returns | Verdict |
|---|---|
| The replicas stay where they are | One long split would cost the region its chain, and so its alerts in every later split. |
| The old replica is never evicted | It holds back trimming for ever if the region is really gone. |
| The catalog remembers the home region, whose monitor moves the replica back | Chosen. It is the same add, catch up, evict sequence. |

## Not done

Deadlines are not recomputed for the substitute. It goes to the nearest region without a replica, and the slack of the
[delay budget](delay-budget.md) must absorb the difference. The tests use equal round trips, so that is unmeasured.

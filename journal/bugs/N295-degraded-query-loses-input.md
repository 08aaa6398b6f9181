# N295: a degraded query got a gap when its running replica was lost

Status: fixed

**Found by** `soak --lifecycle`. Two of three replicas had exceeded their memory quota, and the third then lost its disk. After
`ALTER QUERY ... RESUME`, the record lacked 22 s, although two replicas had their disks.

**Cause.** A failed replica held no input while a peer was running. It copies that peer only every 10 s, so the input after its copy could be trimmed.

**Fix.** Every replica's checkpoint counts. A failed one has no session to its producers, so `FailedReplicaReporter` sends them its checkpoint every 5 s.

**Cost.** A degraded query holds up to about 25 s more input, and all later input while its failed replica is down and not yet replaced.

**Test.** `DegradedQueryTest`.

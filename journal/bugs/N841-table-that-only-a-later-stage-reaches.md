# N841: tentative output lacks a table that only a later stage reaches

Status: fixed for paths of up to two relays; the rest is [K28](K28-two-relays.md)

- **Found by** [the model of later stages](../later-stages-model.md), as `ROLE_ONLY_WITHOUT_HEAD`. The simulation reproduces it.
- **Cause.** The head runs all scans of a tree. Relays hide a partial split, but with two nodes between the head and the table's members, the search took 10 s or more.
- **Fix.** The stages of a chain hear from each other, so the head already reaches the later stage through a relay. A stalled link now tries each such node as its second relay at once (`Connector.searchDistantRelay`).
  The output in the test is stable again within 2 s.
- **Rejected.** A second head at the later stage. Its tree omits its producers, so no version would have both tables. Asking every responsive node at once would multiply the connection attempts of a storm, in which no node is relayed.
- **Remaining.** If three nodes lie between the head and the members, the table is absent and named, although stable output would pass.
- **Cost.** During a partial split, one attempt per stalled link and relayed node, at most 20 per second and process.
- **Test.** `DistantHeadTest.outputHasATableThatOnlyALaterStageReaches`.

# N841: tentative output lacks a table that only a later stage reaches

Status: fixed where the head has a link to a node that reaches the table; the rest is [K28](K28-two-relays.md)

- **Found by** [the model of later stages](../later-stages-model.md), as `ROLE_ONLY_WITHOUT_HEAD`. The simulation reproduces it.
- **Cause.** The head runs all scans of a tree, so it needs a relay to the table's members. The search guessed one node per region and second, and tried two relays only after 10 s or more.
- **Undone fix,** 4ca91e1f. A stalled link tried each node that it reached through a relay as its second relay. Just after healing, nodes are also reached through relays, so links opened needless tunnels,
  and a live row was late in `IngestCommitPathTest.backlogDelaysNoLiveRowAtAHomeMemberWithASlowCpu`. It also missed a later stage that the head reached directly.
- **Fix.** The process asks the nodes that it hears from which of them hears from the target (`RelayRequester`, `RelayResponder`), and opens a tunnel only through one that does.
  In a partial split, both of those links have worked for a while; after healing, one of them has only just returned. So a peer counts only after 500 ms, by which time direct paths have connected.
- **Rejected.** A second head at the later stage: its tree omits its producers, so no version would have both tables. Forwarding a request to further nodes would multiply the requests of a storm.
- **Cost.** Two new frame types, within protocol 6. While a link of live data is down, one small frame to each reachable node, at an interval that grows from 1 s to 8 s.
- **Tests.** `DistantHeadTest.outputHasATableThatOnlyALaterStageReaches`; `RelayTest.peerThatHearsFromTheTargetIsUsedAtOnce`, `relayedPeerThatHearsFromTheTargetIsTheSecondRelay` and `healingCausesNoRequestedTunnel`.

# N841: tentative output lacks a table that only a later stage reaches

Status: open

- **Found by** [the model of later stages](../later-stages-model.md), as `ROLE_ONLY_WITHOUT_HEAD`. The simulation reproduces it.
- **Cause.** The head runs all scans of a tree. A later stage becomes a head only while no earlier head has any input. Relays hide this unless two or more nodes lie between the head and the table's members.
- **Undone fix,** 4ca91e1f. A stalled link tried each node that it reaches through a relay as its second relay at once, which passed the test. But just after healing, nodes are also reached through relays,
  until their direct links return. Links then tried needless tunnels, and a live row was late in `IngestCommitPathTest.backlogDelaysNoLiveRowAtAHomeMemberWithASlowCpu`. A new attempt must tell a partial split from healing.
- **Not attempted.** Routes could name the tables that their head reaches.
- **Test.** `DistantHeadTest.outputHasATableThatOnlyALaterStageReaches` is expected to fail.

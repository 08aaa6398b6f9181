# N841: tentative output lacks a table that only a later stage reaches

Status: open

- **Found by** [the model of later stages](../later-stages-model.md), as `ROLE_ONLY_WITHOUT_HEAD`. The simulation reproduces it.
- **Cause.** The head runs all scans of a tree. A later stage becomes a head only while no earlier head has any input. Relays hide this unless two or more nodes lie between the head and the table's members.
- **Fix.** Not attempted. Routes could name the tables that their head reaches.
- **Test.** `DistantHeadTest.outputHasATableThatOnlyALaterStageReaches` is expected to fail.

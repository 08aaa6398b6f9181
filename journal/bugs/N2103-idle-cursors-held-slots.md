# N2103: Two idle JDBC connections blocked every SELECT of a node

Status: fixed

Found by the SELECT tester, a model. After `setMaxRows(10)` with manual commit, the driver closes a result without telling the server.

**Cause.** A statement held its slot, one of two, while it waited for its client.

**Fix.** After a second without a read, and if another statement waits, it discards its buffered input and gives up its slot. It fetches that input again when the client continues. Its last rows count in a budget of their own,
so idle statements cannot starve others. Cancelling the idle statement instead would have failed a tool that pages slowly.

**Tests.** `SelectProcessTest.idleCursorsYieldTheirSlotsAndContinueLater`.

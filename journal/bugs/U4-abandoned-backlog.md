# U4: `ABANDON HOLES` discarded a backlog in transfer

Status: fixed

Known from the manual, and reproduced in the simulation. After an outage a source sends its live segments first, so its backlog is a hole until it has arrived. The statement gave up that span, and the rows were refused.

**Fix.** The primary first asks each reachable source which spans it has yet to deliver, and refuses the statement with `conflict` if one overlaps a hole. A reachable source that does not answer makes it wait.

**Not chosen.** The hole's idle time, which the status uses, is a guess: a backlog can wait for credit or a disk. A field in each heartbeat would cost every healthy source a scan of its segments.

**Remains.** The cluster cannot see a backlog that a program holds between two HTTP requests, or that of a source which is still cut off. `PAUSE` and `CLOSE` give up all further input of a stream, its
backlog included: they must work against a source that is too slow.

**Cost.** Two new messages of the source protocol, and one round trip per statement.

**Test.** `AbandonHolesTest.backlogThatASourceIsStillSendingIsNotAbandoned`.

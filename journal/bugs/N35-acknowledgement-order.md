# N35: A restart from the last acknowledgement left a hole

Status: fixed

Found by the restore and access tester, a model. After an outage, the record had 24 of 900 rows.

**Cause.** Live segments were acknowledged before the backlog.

**Fix.** `AcknowledgementOrder` completes the futures of each stream in the order of sending. Refusals are not delayed.

**Costs and limits.** After an outage, the acknowledgement of a live segment waits for the backlog, also over HTTP. Queries get it
as early as before.

**Tests.** `SourceOutageTest.anAcknowledgementFollowsThoseOfTheEarlierSegmentsOfItsStream`.

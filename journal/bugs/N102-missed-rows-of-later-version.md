# N102: missed tentative rows of a later version were not fetched

Status: fixed

The clients tester, a model, found it. After a replacement in an outage, the alerts of a disconnection of 8 s did not arrive.

**Cause.** Fetches from a later version were disabled, since they began at the stable frontier, before that version's span.

**Fix.** A receiver limits its fetches to its span, so they stay enabled.

**Test.** `ReplacementInOutageTest.newSubscriberFetchesTheTentativeRowsOfALaterVersion`.

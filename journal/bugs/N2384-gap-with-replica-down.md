# N2384: The gap of a dropped version was not filled while one replica was down

Status: fixed

Found by the tester of the fixes, a model. Readers stalled, the input expired meanwhile, and the record had 40 of 150 rows for good.

**Cause.** The fix of [U9](U9-gap-after-drop.md) only moved the record's end. A replica asks for a repair only after every peer has refused the span.

**Fix.** The transaction that moves the end also creates the repair, which holds the input. A replica takes a repair that reaches the end without asking its peers.
`backup` and `nodes check` compare a released version with its recorded end ([N2383](N2383-check-after-restart.md)).

**Test.** `StatementInOutageTest.gapThatADropHasLeftIsFilledWhenItsInputArrives`, with a replica down.

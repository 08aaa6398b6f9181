# N940: a cut-off replica did not declare a site that was added during the split

Status: fixed

- **Found by** a tester, a model: cut off r01, create a stream of a new site in r02, and subscribe in r01.
- **Symptom.** The label listed the known sites of r02 as if they were all that the output lacked. Beyond a fence, an item with sites also absorbed the one for unknown streams.
- **Cause.** No message can tell the replica of the site, and a label could not say that its list is open.
- **Fix.** An item has `unknown_sites` beyond an unresolved fence, and if none of its region's streams is committed. A further item without a region was rejected, since programs read `region` from each.
- **Not covered.** The causes of a `stalled` status, which has no rows, and the text output of `status`.
- **Test.** `UnknownInputTest.cutOffReplicaDeclaresThatItsListOfSitesMayBeIncomplete`.

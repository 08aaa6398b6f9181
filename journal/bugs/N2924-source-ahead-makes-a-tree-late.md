# N2924: a tree counts as late while a source that is ahead is silent

Status: fixed

- **Found by** the soak, in seed 96001099 of [N2131](N2131-failing-soak-seeds.md).
- **Symptom.** A source had sent input 28 s ahead, and waited for its clock. After the next fault, the head ignored the request for a tree, and rows were late.
- **Cause.** Only the step that reached furthest decided whether a tree was late. That one had read the old input of the source that was ahead, and all later steps were behind it.
  A head starts no tree beside a late one.
- **Fix.** Any step whose output is in time ends the lateness.
- **Cost.** None.
- **Test.** `SourceAheadTreeTest.treeThatServesTheOtherSourcesDoesNotCountAsLate`.

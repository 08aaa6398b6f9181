# C5: A replacement could lose the tuples of a site that both versions name

Status: fixed

- **Found by** the review of the checks, a model.
- **Symptom.** `TentativeReplacement` exempted those tuples, which hid the most frequent case of [K12](K12-vanishing-tentative-rows.md).
- **Fix.** The exemption is removed. A lost tuple has the severity `vanished row`.
- **Unchanged.** `Freshness` requires no row that combines the input of two replicas that only the subscriber joins. Promise 1 requires that each
  input "shows up", and it does, in the version of the replica that reaches it. The guarantees say that no row combines both.
- **Test.** `IncomparableVersionsTest.revisionOverLessInputOfTheSameSitesRemovesNoDeliveredRow` fails only with the stricter check and without the fix.

# W8: no directed test that the chain with more input is used

Status: fixed

- **Found by** a review of the deleted tests, by a model.
- **Symptom.** For several stages, only random seeds checked it.
- **Fix.** A test cuts each chain's region off in turn, so that it has one site's input, and requires the other chain's version alone. The product needed no change.
- **Test.** `IncomparableVersionsTest.chainWithMoreInputSuppliesTheOutputOfSeveralStages`.

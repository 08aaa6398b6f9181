# N601: A failed continuation that a replacement skipped held the input and the frontier

Status: fixed

- **Found by** the operator tester, a model: after a replacement with a later `start`, `q@repair-...` stayed `failed`, and an export of later rows failed.
- **Cause.** The fix of [N388](N388-skipped-failure-holds-input.md) listed only versions.
- **Fix.** A skipped continuation ends as [at a drop](N367-dropped-continuation-not-resumed.md): a repair tries its span once more, and again after `RESUME`.
- **Test.** `ContinuedVersionTest.startAfterAFailedContinuationReleasesItsInputUntilItIsResumed`.

# N3212: A tentative result differs from that over the input which its label names

Status: ruled out. The check was wrong, and is corrected.

- **Found by** the soak, in one of about 4,500 seeds: `ExactLabels` failed for one window of `soak 102002591 1`. Its counts were 3 to 6 lower than those over that input. The stable rows were right.
- **Cause.** A replica returned from a split without knowing a site that had been added meanwhile. Its label had `unknown_sites`, which stands for such sites ([N940](N940-unknown-site-in-a-split.md)).
  The check ignored that field. It excused an added site only until the subscriber's stable frontier had passed the site's start, and the other replica had taken it further.
- **Evidence.** The rows equal the result without the named spans and without that site, bit for bit.
- **Change.** `ExactLabels` also compares a version with the result without the sites that it declares as unknown. Those must have a stream that is newer than the label's membership version. `TentativeRows` had the same mistake.
  See the [review of checks](../review-of-checks.md).
- **Test.** `WrongStatusSimulationTest.tentativeVersionIsTheResultThatItsLabelNames`.

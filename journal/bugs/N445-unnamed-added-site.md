# N445: Tentative output can omit rows of a site that it does not name as absent

Status: fixed

- **Found by** the soak, in 11 of 2,000 seeds. Ten had an added site, which is [N630](N630-unnamed-added-site.md). Seed 7501952 remains.
- **Symptom.** A version omits the rows of a site that it names only as `uncommitted`. In 7501952 it also replaces a version that had those rows,
  which the soak counts under safety. Stable output is right.
- **Cause.** The site is paused and its region is cut off. Its partition moves to the majority, where `RESUME` succeeds. The former primary does not learn that,
  and keeps logging empty spans for the pause. They never commit, but its scans count them as received input.
- **Fix.** Not attempted. `ScanInput.isAbsent` could count an uncommitted span of a pause as absent. That would also name every paused site as absent whenever a commit is late.
- **Test.** `ResumedSiteLabelTest`, expected to fail.

## A site that is added during splits

The last history tester, a model, saw in two random runs that a tentative version omitted a new site for up to 0.6 s and named only other sites (N723). It has no script.
[N940](N940-unknown-site-in-a-split.md) has the fix, and `SiteAddedInSplitTest` fails without it.
`MissingInputs.merge` may absorb the entry without sites, which stands for unknown streams, into one of the same region.

**Resolution.** The runtime that it occurred in is deleted. A head counts an abandoned span only when it has committed. Test: `ResumedSiteLabelTest`.

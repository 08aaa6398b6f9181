# N630: Tentative output omitted rows of an added site that it did not name

Status: fixed

- **Found by** the soak, in 10 of 2,000 seeds, as a part of [N445](N445-unnamed-added-site.md).
- **Symptom.** A version omitted the rows of a new site in r2. Its label had only r1, without sites.
- **Cause.** A replica with an old catalog does not read the new site. Beyond the fence, each scan marked its output with its own region, although its node knew the site.
- **Fix.** `AddedSiteLabeler` adds the sites that the scanning node's catalog has and the consumer's lacks. A node that knows only the fence still cannot name them.
- **Cost.** One pass over the scan's streams for each tentative segment beyond a fence.
- **Test.** `WrongStatusSimulationTest.versionNamesTheSiteOfEachOmittedRow`. The six such seeds below 7501000 no longer omit an unnamed row.

# N223: a revision hid an absent site behind an absent fragment

Status: fixed

- **Found by** the simulation, in seed 34 of `RandomSimulationTest`.
- **Symptom.** While one partition was unreachable, a tentative row was replaced by one without a site's tuples, and the event did not name that site.
- **Cause.** A revision took the stored version's list of missing input if that named any fragment, since the fragment could have hidden the site. But the fragment was still absent, and another partition had changed to a replica without the site.
- **Fix.** A fragment covers further sites only if it has returned in the revision.
- **Cost.** If a fragment returns at only some of its consumers and reveals absent sites, their revisions are not preferred until it has returned at all.
- **Test.** `RevisionLabelTest`, one case of which required the former behaviour.

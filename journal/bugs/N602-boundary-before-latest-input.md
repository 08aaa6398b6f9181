# N602: A `boundary` between the stable frontier and the latest input was refused

Status: fixed

- **Found by** the operator tester, a model. A query had failed in one site's backlog, and was replaced there. After a restore that replacement could not be repeated, because another site was ahead.
- **Cause.** A requested boundary had to be at or after the default one, which is the latest time of the tables.
- **Fix.** It must only be at or after the time to which the fence limits the stable output.
- **Test.** `RepeatedReplacementTest.boundaryMayPrecedeTheLatestInputButNotTheStableOutput`.

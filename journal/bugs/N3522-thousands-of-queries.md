# N3522: Thousands of idle queries saturate a node's event loop

Status: fixed

- **Found by** a developer, a model: `RequestMemoryTest.queriesAndViewsBeyondTheLimitsAreRefused`, which creates 5,000 queries, took 546 s of its 900 s in CI on a busy machine.
- **Causes.** Twice per second, each replica read all queries of the catalog to find the repairs of its record. That was 70% of the event loop's time. And the placement of a query compared it with every
  head of a node, although only the first 48 similar ones matter.
- **Fix.** `DeployedQuery` lists the repairs once per catalog snapshot, and `HeadGroups` stops counting at 48. No result changes.
- **Test.** That test took 87 and 88 s before, and 20 to 30 s after, on a busy machine. No test fails without the fix.

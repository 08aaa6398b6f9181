# N3144: portals that were bound at different catalog versions exhausted the heap

Status: fixed

- **Found by** the tester of the operator's tools, a model. With 1,900 views and an `ALTER TABLE` before each bind, about 1,630 portals ended a node of 128 MiB.
- **Cause.** A portal that has not run retains its snapshot. [N3003](N3003-portals-copy-the-catalog.md) shared the map of entries only within one version, and no budget counted it.
- **Fix.** The budget of the portals counts each retained version once: its map, and the entries that have changed since the previous retained one. A bind beyond the budget gets `unavailable`.
- **Not counted.** Old reference tables, what a version needs beyond a 32nd of the heap, and the versions of the at most 64 statements that run.
- **Cost.** The first bind at a version passes over the catalog's entries.
- **Test.** `BoundPortalTest`.

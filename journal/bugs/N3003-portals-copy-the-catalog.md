# N3003: each bound portal keeps two copies of the catalog's map

Status: fixed. It came from the fix of [N3000](N3000-open-cursors-keep-old-catalogs.md), and no release had it.

- **Found by** the tester of the runtime, a model.
- **Symptom.** With one reference table and 1,900 views, about 2,000 portals filled a node of 256 MiB.
- **Cause.** Each statement copied the map of all entries to omit the reference tables.
- **Fix.** The statements of one catalog version share that copy, and each adds only its own tables.
- **Cost.** None.
- **Test.** `PartialSnapshotTest`.

# N2105: `nodes check` counted a survivor whose syncs hung

Status: fixed

- **Found by** the storage tester, a model. After the "safe" stop, stable output fell back to the start of the hang, and the catalog had no majority.
- **Cause.** The check compared computed frontiers and counted voters by their role. Neither depends on a sync.
- **Fix.** A node syncs a probe file before each report. One that fails this, or is full, is no survivor of a fragment, a partition or the catalog, and the reasons name it.
- **Cost.** Two syncs per affected node and check.
- **Test.** `UnwritableDiskTest.replicaWhoseSyncsHangIsNoSurvivor` and `.voterWhoseSyncsHangIsNoSurvivor`.

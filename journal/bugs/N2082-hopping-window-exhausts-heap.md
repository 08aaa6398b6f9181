# N2082: one HOP query puts both replicas into a crash loop

Status: fixed

- **Found by** the stress tester, a model.
- **Symptom.** With 2,200,000 keys in a window and 12 MiB of reported state, both nodes ran out of heap, and again after each restart.
- **Cause.** Sealed panes take about 4 bytes per key. The table into which a `HOP` or `CUMULATE` merges them takes over ten times that, and no quota counted it.
- **Fix.** The table is checked against the lane's quota while it grows, so the query fails alone, as a `TUMBLE` does. A cached block that would exceed the quota is not built, since it also has the groups that a cutoff omits from a window. A step counts as large if the last window's table took over a quarter of the quota; after a checkpoint is loaded, the size of the panes decides.
- **Cost.** A query whose window exceeds the quota but fitted the heap now fails. A step in which a window first becomes large does not count as large, but is bounded by the quota.
- **Test.** `MergedWindowQuotaTest`.

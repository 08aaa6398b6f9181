# N4801: fallback heads start late on cold nodes

Status: open

- **Found by** the [10-minute storm on separate machines](../storms-with-warm-workers.md).
- **Symptom.** The slowest of 232 fallback subscriptions began 13 s after the cut, against a promise of 5 s. Rows that were due in the first 13 s were late. One of them arrived only with the correction.
- **Cause.** The hosts are idle nodes, which have never run a query. In the first 14 s, JIT compilers ran on 24 cores and waited for 22 more, and the two machines of a subscribers' region were saturated.
  A subscriber that hears nothing asks the next host, so at least eight nodes of r01 started heads, and most of the surplus ended 15 s later. The replay workers were still warming up on the same machines.
- **Not tried.** Hosting the heads on the region's warm workers; counting a host's start as progress, so that nobody asks a second one.
- **Workaround.** `regions` places replicas beside the subscribers.
- **Test.** None is expected to fail, since the simulation has no compiler.

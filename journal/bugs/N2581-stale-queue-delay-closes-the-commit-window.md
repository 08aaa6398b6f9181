# N2581: the commit window stays at its minimum while a backup gets blocks

Status: fixed

- **Found by** a developer, a model, in a trace of [N816](N816-burst-does-not-recover.md): two nodes on 4 cores, and 15 s at 1,600,000 rows/s after 350,000.
- **Symptom.** For 25 s the window had 8 KiB, and the primary admitted about one segment of backlog per second. The reported queuing delay was exactly 113 ms throughout.
- **Cause.** A backup measured the delay only when a single entry arrived, and repeated it in every acknowledgement. A long queue makes the primary send blocks instead, which continue while the loops are saturated.
  So the delay that began the blocks kept the backlog out, and the hole kept the loops saturated.
- **Fix.** The backup measures each block on the connection that has carried it.
- **Result.** The backlog was acknowledged 15 and 20 s after the burst in two runs, against 40 to 45 s in three without the fix.
- **Cost.** In those runs the correction ended no sooner, and some subscriptions were late for longer, which was [N2921](N2921-paused-tree-never-ends.md). The fix stays, because the throttle has no end
  while live input alone keeps a backup on blocks, as in the test. Stable output then falls further and further behind.
- **Failed attempt.** Giving network events as much time as the rest of the loop's previous turn changed nothing.
- **Test.** `StripedBacklogWindowTest`. Without the fix, 1.6 of 9.6 MB commit in 17 s. With it, all do in under 4 s.

# N2921: a staged query has no live output until a slow correction ends

Status: this cause is fixed. A real burst can still leave a staged query 60 s behind ([N816](N816-burst-does-not-recover.md#what-remains)).

- **Found by** a developer, a model, in a trace of the burst of [N816](N816-burst-does-not-recover.md) on two real nodes.
- **Symptom.** 50 s after the burst, all fused queries were fresh again. The 30 `transient_alert` queries were then 55 s behind, and 108 s when the run ended.
- **Cause.** `TreeSuspension` paused their late trees as soon as the backlog had committed and the stable output advanced. It assumed that stable output would be current sooner, and never checked that.
  Over the burst, stable output advanced at about a fifth of real time. A paused tree has no new output that could be in time, so only the end of the correction ended the pause.
  The fix of [N2581](N2581-stale-queue-delay-closes-the-commit-window.md) had only made the commit, and so the pause, earlier.
- **Fix.** A paused tree with a stable root ends once it has been late for 15 s, if the correction has not gained on real time during the pause. The last stage then requests one that starts at the live input.
  The existing rules still refuse that request in a shortage of CPU with a short backlog.
- **Failed attempts.** Both ran in seed 8 of the overload simulation at 90%, which recovered in 196 s before and in 119 s with the fix.
  When requested trees expired too, it never recovered: the new trees of one query kept the correction of another slow, which made that one's tree expire.
  Also ending a tree that has [yielded to its correction](../long-lookbacks.md) took the heap's growth from 1,853 to 2,102 KiB, against a budget of 2,048.
  So a requested tree that is paused, and any tree that has yielded, still waits for the end of the correction ([N816](N816-burst-does-not-recover.md)).
- **Result on real processes.** In one burst with the fix, the worst staged query had no live output until it was 63 s behind, and then fell behind again, by 16 s when the run ended. Without the fix, it reached 108 s and never resumed.
- **Cost.** The new tree has an empty root, so its rows lack earlier input, and say so. It takes processing time from the correction.
- **Test.** `PausedTreeTest`: the output is current, instead of about 25 s behind. `TreeSuspensionTest` has the conditions.

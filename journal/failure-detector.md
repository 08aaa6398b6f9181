# One failure detector per peer

## Problem

A stage waits for a producer that is late, and goes on without one that is unreachable. So a wrong "unreachable" under load starts a
tentative lane exactly when there is no capacity for it. Silence was the wall-clock time since a connection's last frame, which had three faults.

| Case | Longest silence before | Test in `FailureDetectorTest` |
|---|---|---|
| The peer has 2 s of queued tasks, or of due timers. Its heartbeat was a timer that queued a task that queued a flush. | 2,095 ms | `peerWithLongQueuesOfTasksAndTimersIsReachable` |
| The observer has 2 s of frames from a third node to process, and polls no socket meanwhile. | 1,147 ms | `observerWithALongQueueOfFramesDoesNotSuspectThePeer` |
| The machine, with both processes, pauses for 2 s. | 2,034 ms | `pauseOfTheWholeMachineIsNoSilence` |

Each now stays under the failure timeout of 350 ms. The tests need the simulation's cost model, which b29907f lacks, so the figures are from the commit
before the change. Also, `Messenger.isResponsive` had a timeout of its own, 1.5 s, and so disagreed with the sessions.

## Decisions

- **Heartbeats run between any two tasks** (`Scheduler.scheduleUrgently`), and are flushed at once. This fixes the first row. It costs one clock
  reading per task. A thread for heartbeats was rejected: it would share each TLS stream with the loop, and would call a node alive whose loop hangs.
  Bounding the task phase was rejected too, since draining it is what keeps network events from queueing tasks without limit.
- **Silence is measured on `ObserverClock`.** It stands at the last poll whose frames have all been processed, which fixes the second row. It
  advances by at most two ticks per tick, which fixes the third: after a common pause the observer can poll before the peer has sent anything, so subtracting the
  read lag alone is not enough. An observer whose every turn takes 500 ms detects a failure five times later. That is intended.
- **A frame says whether its sender is behind in reading.** Its acknowledgements are then late for a known reason, and the peer connects no further path.
- **`NodeProbe` asks the detector** when a ping is late, so the replicas of a busy node are not replaced (`NodeProbeTest`).
- **One record, `Timeouts`,** has four values. `LinkTimeouts` derives the session layer's durations from them. That layer had 25 constants.

## A wrong guess

I first let every frame count for its peer. With relayed subscriptions still in place, a frame on one route made the dead direct route look
alive, so the routes closed and reopened, and `PartialSplitTest` had a row 0.5 s late. Evidence per peer is right only if a
link finds a working path by itself, which [path-switching](path-switching.md) provides. `Session.getFrameAgeNanos` remains per link, since it
measures a path and not a node.

## Not built

Frames of `CONSENSUS` and `INGEST` links are processed in order of arrival with those of `LIVE` links. One poll reads at most 256 KiB from each of the latter.
No seed has shown that a commit waits there; `australis_event_loop_queue_length` would.

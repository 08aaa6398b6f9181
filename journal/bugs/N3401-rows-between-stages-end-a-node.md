# N3401: The rows between the stages of many queries end a node of 256 MiB

Status: open

- **Found by** the tester of the record, a model, on real processes. 322e186d has it too.
- **Symptom.** Without a fault, a node exited with `OutOfMemoryError` in 4 of 4 runs on busy cores. Three nodes ran 30 or 50 `scattered` queries, each of which passed 4.2 MB per second between its two stages.
  It passed once each with 15 queries, with `staged` and with `fused`.
- **Cause.** Three holders have no bound across queries, according to heap dumps.

  | Holder | Size | Why |
  |---|---|---|
  | The producer's `MessageQueues` | 155 and 188 MiB | Each `FEED` session of a `LIVE` link may queue a whole message. `WorkerSlots.isMemoryScarce` makes no step wait for that. |
  | The consumer's steps that have not begun | 68 MiB | `ProducerFeeds.read` loads their input before they have a slot, and `StepExecutor` counts no bytes for it. |
  | Completed results of `BufferedFile.prefetch` in the event loop's queue | 84 MiB | Not traced further |

- **Not attempted.** For the first holder, `LiveBroadcaster` could skip a large segment while the node is over its quota, so that the consumer fetches it. The fix of [N3400](N3400-large-live-segment-ends-a-node.md) applies only to `INPUT` sessions.
- **Test.** `LargeMessageTest.feedSessionsDoNotEachQueueALargeMessage` is expected to fail. It shows only the first holder, on a simulated link.

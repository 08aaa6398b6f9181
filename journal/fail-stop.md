# Stopping after an escaped exception

## Problem

The event loop logged what escaped a task and went on. The simulation fails on such an exception, so nothing tested what
followed. `Futures.addCallbacks` was a second hole, also in the simulation: it logged exceptions and dropped errors silently.

| Test | Failure before the change |
|---|---|
| `NettyEventLoopTest.stopsAtOnceAfterAnException`, `stopsAfterAnErrorInTheCallbackOfAFuture` | The loop kept running. The first replaces `continuesAfterAnException`. |
| `FatalErrorTest.escapedExceptionEndsTheProcess` | The process still ran after 20 s |
| `FatalErrorTest.listenersException...` | The subscription never learned that its listener had thrown |
| `DamagedOfferTest` | A read error left an entry logged and the offers that it might contradict in place |

## Decision

What escapes is fatal. Code that has no scheduler at hand reports to `FatalErrors`, whose scoped handler the
loop and the simulation both bind. The thread's handler of uncaught exceptions did the same, but deterministic code may not use `Thread`. The node does not wait for its syncs before it exits, since they may hang.

Four boundaries still contain an exception, because input from outside reaches them and a crash would repeat at each retry:

| Boundary | What ends |
|---|---|
| A frame's handler | The connection |
| A session's or request's handler | The session or request |
| Offloaded work, which touches no state of the loop | Its future |
| An application's listener | Its subscription |

Making handlers fatal for sessions between nodes was rejected: a node forwards HTTP clients' rows under its own name. The
price is that a handler must not throw between two changes of shared state. The simulation fails on any exception of a
handler, and the one known case, in `PartitionStore.append`, now discards the offers.

# The event loop

## Problem

A node runs all protocol code on one thread. During a correction that thread has minutes of redo queued, and it must
still pass live segments on and fire delay-budget timers within a few milliseconds. A burst of frames must not hold
timers back either. The opposite error matters too: after a pause of the process, a timer that runs before the waiting
frames are read takes a healthy peer for silent.

## Options

1. **Netty's own loop**, with redo slices as ordinary tasks and frames handled inside `channelRead`. It has one task
   queue with no priorities, and runs no timer until every ready socket has been served.
2. **A protocol thread beside Netty's I/O thread.** Every message would cross threads twice, and wake-ups already cost
   more than tuples. Not built.
3. **Our own loop around Netty's `ManualIoEventLoop`.** Netty does the sockets; its handlers only queue events. Chosen.

A turn of `NettyEventLoop` is:

| Phase | Bound |
|---|---|
| Poll the sockets, unless events of the last poll are left | 256 KiB per connection |
| Network events | 10 ms of work. While events are left over, as long as the rest of the last turn, up to 100 ms |
| Timers that were due at the poll | |
| Tasks, then the tasks that these queue | 1 ms for the latter |
| One flush per connection | |
| Lane steps on live input, by deadline; then tasks and flushes again (added later, see [cold-start-and-overload.md](cold-start-and-overload.md)) | 10 ms |
| Background tasks, if the turn had nothing else or none has run for 20 ms | 1 ms, or until a task or timer is ready |

## Measurements

One JVM on loopback with epoll, on a 32-core machine with a load average of about 10. A 5 ms timer repeats while a socket
echoes a one-byte frame. *Redo* keeps 200 tasks of 1 ms queued. *Flood* sends bursts of 5,000 frames that cost 50 µs each.
The two loops alternated, three runs of 3 s each; the table has the range over the runs, in ms.

| Load | Figure | Netty's loop | Own loop |
|---|---|---|---|
| None | Echo, median | 0.14-0.36 | 0.18-0.25 |
| None | Timer lateness, p99 | 0.29-1.55 | 0.53-1.31 |
| Redo | Echo, median | 1,023-2,049 | 0.93-0.98 |
| Redo | Timer lateness, p99 | 1,219-1,234 | 0.58-0.72 |
| Redo | Slices completed | 3,070-3,073 | 2,837-2,908 |
| Flood | Timer lateness, p99 | 251-263 | 17-21 |

The redo gives up 5 to 8% of its slices, partly to the echoes and timers that now get served.

The flood's 17-21 ms is two network phases and not one, because a timer that becomes due during a turn waits for the next
poll. That is the price of reading before timing out. A live frame still waits behind the frames of the same poll, so a
handler of backlog has to queue its work in the background instead of doing it inline.

## fsync

Up to four helper threads call `fdatasync`. A file has at most one call in progress, the requests that arrive meanwhile
share the next, and a request with no new write needs none. Directories are synced once per new file or rename. Appending
4 KiB and waiting for the sync ran 1,342 times a second with one writer, and 10,312 times with 16 writers on the same file.

A failed fsync stops the node. Linux may have dropped the dirty pages by then, so a retry could succeed without the data.

## Stalls

The class of a slow task says little: it is usually a lambda of the transport or of a repeating timer. A watchdog thread
therefore samples the loop's stack when a turn has lasted 100 ms, and a turn of over 200 ms is logged with that stack. If
there is no sample, the watchdog was stopped too, and the log blames a pause of the process. It wakes ten times a second.

## HTTP

HTTP has its own Netty thread, and each request runs on a virtual thread that calls the blocking client. Parsing and
encoding thus never run on the event loop, and back-pressure needs no code of its own: a write blocks, the subscriber's
queue fills, and the subscription pauses.

That bounds each stream but not their sum. With a limit of 1,000 connections and a 1 MiB queue, 200 clients that subscribed
to a record of 960,000 rows and read nothing took a node's heap to 233 of 247 MiB, with 12 stalls. With at most 64 streams and
a 256 KiB queue, the same clients left 83 MiB live and caused no stall. The two changes were not measured separately.

An idle catalog voter with a 256 MiB heap and the serial collector had 16 threads, 3 of them ours, and 104 to 110 MiB
resident.

## Wrong guesses

- The top 16 frames of a stalled loop could all belong to the JDK. The log now has the top two, then only our own.
- Pausing a subscription by posting a task was too late: the subscription delivered its whole spool before the task ran.
  A pause from a listener now takes effect at once.
- A pause posted on the loop could overtake a resume posted from another thread. The loop now applies the latest value.
- `bind` is asynchronous in Netty even on the loop's thread, so `listen` returned before the port was open. It now runs
  Netty's tasks until the bind has finished.

## Wake-ups with 300 processes

With 300 processes on 32 threads, no cache survives between two turns, and a turn that does almost nothing costs 100 µs or more.
These are single runs of `healthy` on a machine that other work kept saturated, which inflates CPU time.

| Version | Nodes' cores | Switches to a loop thread, per second | An idle node |
|---|---|---|---|
| [Packed placement](placement.md) without the cost of an idle node, no AOT cache, emulator at the nodes' priority | 24, never stable | | |
| With all three changed | 16.7, stable after 20 s | 53,000 | 0.009 |
| With the changes below | 13.7, stable from the start | 40,000 | 0.005 |
| With no poll on idle nodes, tighter packing and a [larger young generation](node-heap.md) | 12.7 | 34,000 | 0.003 |

The first run shows a feedback loop of the set-up itself. With 245 runnable threads the emulator got 0.5 of the 1.7 cores that it
needs, so links went silent and were replaced, which cost more CPU. Nodes now run at a lower priority.

The third row's changes were not measured separately:

- The loop slept 5 ms after every turn and then waited in `epoll`, which is two wake-ups per event on a quiet node. It now has a
  budget of one wake-up per 6 ms with a burst of three, and sleeps only when that is used up.
- Repeating timers fire on a common 50 ms grid. A node with only `CONTROL` connections ticks every 350 ms.
- The 8-stage queries emit only 50 ms after a multiple of 500 ms, but their inner joins kept them on every boundary. The grid is now
  derived from the last window alone and has a phase, so all their stages run 4 times a second instead of 20.
- Each SUnion of a scan read 250 streams at every arrival and commit. They share a list of the distinct frontiers.

Attaching a profiler to 50 running nodes overloaded the cluster, twice. Load it at start instead.

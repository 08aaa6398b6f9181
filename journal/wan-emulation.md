# WAN emulation

## Problem

The promises are about splits between regions that are 20 to 250 ms apart, and most runs happen on one machine. Something
has to delay and withhold the traffic of hundreds of processes. The estimate for the full benchmark was 200 MB/s in
50,000 frames/s over 3,000 connections.

## Options

| Option | For | Against |
|---|---|---|
| Kernel delay queues (netem) | Real TCP reacts to real loss. | Needs root and a kernel module, so the demo would not run for most users. |
| Hooks in the server's transport | No extra sockets. | Test code in the product, and the real connect and close paths would go untested. |
| A SOCKS5 proxy with a port per region | No privileges. The product only needs a proxy setting. The port tells the proxy where the caller is. | Every frame crosses two connections. TCP's reaction to loss cannot be shown. |

The proxy was chosen, on these arguments; the other two were not built. Loss becomes a stall of one round trip, which is
what fast retransmit costs. Congestion windows and retransmission backoff need real machines.

## What building it showed

- **A split has to be silent.** The session layer treats a refused connection as a dead node and a hanging one as a
  network fault. So the proxy leaves a CONNECT unanswered, and it queues a close behind the data instead of passing it on.
- **Withholding needs no buffer.** A blocked direction stops reading, so the data waits in the kernel and at the sender.
- **Bandwidth.** Each link and uplink is a queue in virtual time. With only the 4 MiB limit per connection, one bulk
  transfer on a 10 Mbit/s link would put 3 s of queue in front of every heartbeat. A connection therefore stops reading
  while it has more than 2 ms of transmission queued, which shares the link about evenly, as TCP flows do.
- **Scenario `uplink`** has to tell sources from subscribers in one region. The SOCKS5 user name does that.
- Nodes of one region connect directly. That saves the proxy a share of the frames, and loses their 1 ms round trip.

## Measurements

3,000 connections carried 50,000 frames/s of 4,000 bytes, evenly spaced, with a one-way delay of 50 ms. The machine had 32
cores and was shared with other work (load average 10 to 25). The rows give the range of four 5 s intervals after the first.

| Threads | Least delay | Median | p99 | Worst | Emulator CPU |
|---|---|---|---|---|---|
| 4 | 50.05 ms | 50.3 to 50.4 ms | 50.6 to 54.1 ms | 55 to 69 ms | 2.05 to 2.16 cores |
| 2 | 50.05 ms | 50.4 ms | 50.7 to 51.2 ms | 57 to 65 ms | 1.51 to 1.58 cores |

In the first 5 s, with a cold JVM, the p99 was 73 and 99 ms. Young collections took about 4 ms, every 4.7 s. A frame is
never early.

The guess had been under one core. A frame costs 31 to 42 µs, near the 27 µs of any small message between processes, and
fewer threads are cheaper, presumably because they sleep less often. Two threads were 77% busy, though, and real traffic
comes in bursts every 50 ms, so the emulator uses one thread per eight cores. Timers are rounded up to 250 µs so that
connections share wake-ups; that was not measured by itself.

## An AOT cache for the nodes

Three alternating starts of 9 nodes, with a cache trained on one idle node (`--jvm-option=-XX:AOTCacheOutput=FILE`, SIGTERM,
then `--jvm-option=-XX:AOTCache=FILE`):

| | `cluster up` | CPU per node | Proportional memory per node |
|---|---|---|---|
| No cache | 3.6 to 4.1 s | 2.6 to 2.8 s | 111 MiB |
| Cache | 3.2 to 3.5 s | 1.6 to 1.7 s | 80 MiB |

The cache needs a training start after every build, which takes longer than the half second that it saves here, so the
launcher does not create one. At 300 nodes it would save about 300 CPU-seconds and 9 GiB, and should be worth adding.

# Why not an existing engine

In trials before this project, with one of 12 sources silent for 20 s, Flink 2.3 stopped its output for 21 s. With a 2 s
idleness timeout it stopped for 3 s, and 25% to 40% of the rows in the affected windows stayed wrong. Hazelcast Jet restarts
the job. No engine that was examined marks output as incomplete and later replaces it with the exact answer.

## What building it showed

The protocol itself is small: the `dpc` module has about 1,000 lines. What it needs from everything else is not. Operators
must be independent of order, forkable and of known lookback; the log must expose uncommitted rows; and sources must send
live data before backlog. None of that could be added to an engine from outside. The libraries that did fit are Calcite's
parser, MicroRaft and Netty.

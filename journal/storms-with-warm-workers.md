# The storm on separate machines, with warm workers and wider windows

## Questions

One machine is saturated by the storm, so it cannot answer these. The cluster is that of [the previous measurement](limits-on-separate-machines.md), the smallest that gives each busy node several cores.

1. With a warm pool of workers and windows from the round trip, what limits the correction?
2. What are the raw rates of the machines' links and disks, and so the limit?
3. Do 10,000 streams with independent boundaries, and fallback heads, keep every row on time at full size?

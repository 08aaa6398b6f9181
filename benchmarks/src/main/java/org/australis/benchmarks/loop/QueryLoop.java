package org.australis.benchmarks.loop;

/** One hand-written query. Every batch lies within one tick, and every window ends at the end of a tick. */
interface QueryLoop {
    /** The columns that the queries read. */
    record Rows(int count, long[] times, int[] streams, int[] sites, int[] cells, double[] snrs) {}

    void addRows(Rows rows);

    void endTick(long boundary);
}

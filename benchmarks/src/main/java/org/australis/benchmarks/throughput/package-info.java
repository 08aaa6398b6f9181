/** Measures input tuples per CPU-second, with one process for each trial. */
package org.australis.benchmarks.throughput;

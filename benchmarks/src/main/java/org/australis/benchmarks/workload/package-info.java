/** The queries, the seeded input and the result digests that all engines share. */
package org.australis.benchmarks.workload;

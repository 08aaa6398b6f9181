/** The Sky Watch benchmark: {@link org.australis.lab.skywatch.SkyWatchBenchmark} runs, verifies and reports it. */
package org.australis.lab.skywatch;

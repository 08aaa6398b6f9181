/** Runs workloads on Flink SQL, in a mini-cluster that is bound to loopback. */
package org.australis.benchmarks.flink;

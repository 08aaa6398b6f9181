/** Runs workloads on Hazelcast Jet's core API, in one member that is bound to loopback. */
package org.australis.benchmarks.jet;

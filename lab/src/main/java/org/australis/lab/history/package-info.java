/**
 * The history checker behind {@code australis bench faults}. It records what clients send and receive while a real
 * cluster suffers random faults, and checks the record against the documented promises. It uses only public interfaces,
 * and shares no query, reference result or invariant with the engine, the simulation or the Sky Watch benchmark.
 *
 * <p>An <em>elapsed time</em> is in nanoseconds since the start of the load. Event time is {@code Workload.START_TIME}
 * plus the elapsed time. A <em>site mask</em> has one bit per site.
 */
package org.australis.lab.history;

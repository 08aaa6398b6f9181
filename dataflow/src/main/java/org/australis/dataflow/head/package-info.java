/**
 * The head of a chain: the only place that decides which input is absent. It reads the source streams, runs a query's scans and
 * first stage, and divides that work into lanes. {@link org.australis.dataflow.head.LaneSet} has the rule.
 */
package org.australis.dataflow.head;

package org.australis.dataflow.head;

/**
 * The position of a step in its node's order of work. Steps over recent input run by their due time, before all backlog.
 *
 * @param order the due time on the monotonic clock or, for backlog, the event time. The queries that replay one span then read it at
 *     about the same time.
 */
record StepPriority(boolean isBacklog, long order) {}

/**
 * The physical plan: immutable records that are stored as JSON. Durations are nanoseconds.
 *
 * <p>Every row has a result time: the last event-time instant whose input can affect it. An operator that has been
 * advanced to boundary T has emitted exactly its rows with a result time below T, so all stages of a query share one
 * frontier. A time column may trail the result time. Its {@code maxOffset} is the largest possible value of result time
 * minus column value, and the planner derives each operator's emission time from it.
 */
package org.australis.engine.plan;

package org.australis.engine.plan;

import java.util.List;

/**
 * Says that a query is a materialized view: each row of its record replaces the previous one with equal {@code keyColumns}. A key has
 * at most one row at a result time.
 *
 * @param keyColumns empty if the view has at most one row
 * @param emitInterval the distance between the result times, or 0 if each update is emitted
 */
public record UpsertLog(List<Integer> keyColumns, long emitInterval) {}

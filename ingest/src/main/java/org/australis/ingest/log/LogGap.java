package org.australis.ingest.log;

/**
 * The entries {@code [firstIndex, endIndex)}, which a log lacks.
 *
 * @param rowsEnd a time after every row of these and of all earlier entries
 */
public record LogGap(long firstIndex, long endIndex, long rowsEnd) {}

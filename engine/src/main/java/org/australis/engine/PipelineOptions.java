package org.australis.engine;

import java.util.Map;
import org.australis.core.batch.Batch;

/**
 * What a plan needs beyond itself.
 *
 * @param queryStart the query's start, or {@code Timestamps.BEGINNING}
 * @param referenceTables the rows of the reference tables, by name
 */
public record PipelineOptions(long queryStart, Map<String, Batch> referenceTables, long memoryQuotaBytes) {}

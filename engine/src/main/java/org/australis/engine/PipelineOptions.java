package org.australis.engine;

import java.util.Map;
import java.util.function.BooleanSupplier;
import org.australis.core.batch.Batch;

/**
 * What a plan needs beyond itself.
 *
 * @param queryStart the query's start, or {@code Timestamps.BEGINNING}
 * @param referenceTables the rows of the reference tables, by name
 * @param isStateScarce whether the state of all pipelines of the process is near its quota; any thread may call it
 */
public record PipelineOptions(
        long queryStart, Map<String, Batch> referenceTables, long memoryQuotaBytes, BooleanSupplier isStateScarce) {
    /** Creates the options of a pipeline that has no other quota than its own. */
    public PipelineOptions(long queryStart, Map<String, Batch> referenceTables, long memoryQuotaBytes) {
        this(queryStart, referenceTables, memoryQuotaBytes, () -> false);
    }
}

package org.australis.engine;

import java.util.Map;
import java.util.function.BooleanSupplier;
import org.australis.core.batch.Batch;
import org.australis.engine.join.ReferenceSchedule;
import org.australis.engine.store.StoreFiles;
import org.jspecify.annotations.Nullable;

/**
 * What a plan needs beyond itself.
 *
 * @param queryStart the query's start, or {@code Timestamps.BEGINNING}
 * @param referenceTables the rows of the reference tables, by name
 * @param isStateScarce whether the state of all pipelines of the process is near its quota; any thread may call it
 * @param storeFiles receives large keyed state, which otherwise stays on the heap
 * @param referenceSchedules the reference tables whose rows can change, which {@code referenceTables} then omits
 */
public record PipelineOptions(
        long queryStart,
        Map<String, Batch> referenceTables,
        long memoryQuotaBytes,
        BooleanSupplier isStateScarce,
        @Nullable StoreFiles storeFiles,
        Map<String, ReferenceSchedule> referenceSchedules) {
    /** Creates the options of a pipeline whose reference tables never change. */
    public PipelineOptions(
            long queryStart,
            Map<String, Batch> referenceTables,
            long memoryQuotaBytes,
            BooleanSupplier isStateScarce,
            @Nullable StoreFiles storeFiles) {
        this(queryStart, referenceTables, memoryQuotaBytes, isStateScarce, storeFiles, Map.of());
    }

    /** Creates the options of a pipeline without files. */
    public PipelineOptions(
            long queryStart, Map<String, Batch> referenceTables, long memoryQuotaBytes, BooleanSupplier isStateScarce) {
        this(queryStart, referenceTables, memoryQuotaBytes, isStateScarce, null);
    }

    /** Creates the options of a pipeline that has no other quota than its own. */
    public PipelineOptions(long queryStart, Map<String, Batch> referenceTables, long memoryQuotaBytes) {
        this(queryStart, referenceTables, memoryQuotaBytes, () -> false);
    }
}

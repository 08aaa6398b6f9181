package org.australis.engine;

import java.util.List;
import org.australis.core.batch.Batch;

/** Input rows for one port of a {@link Pipeline}. */
public record PortBatch(int port, Batch rows) {
    /** Returns the approximate heap size of the rows of {@code batches}. */
    public static long estimateTotalBytes(List<PortBatch> batches) {
        long byteCount = 0;
        for (PortBatch batch : batches) {
            byteCount += batch.rows().estimateBytes();
        }
        return byteCount;
    }
}

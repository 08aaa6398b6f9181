package org.australis.dataflow.replay;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Set;

/**
 * A span of {@link ReplayService#BASE_JOB_DURATION} of the input of some regions. All owners send their jobs of one cell to the same worker,
 * which reads the input once for those that arrive together. Which jobs share a read changes no output. See journal/shared-replay-reads.md.
 */
record JobCell(Set<String> regions, long index) {
    static JobCell findCell(Set<String> regions, long time) {
        return new JobCell(regions, Math.floorDiv(time, ReplayService.BASE_JOB_DURATION));
    }

    /** Returns a value that is equal in all processes, and is not {@link JobMessage.Start#NOT_SHARED}. */
    long computeShareKey() {
        return HashCommon.mix(HashCommon.mix(index) + regions.hashCode()) | 1;
    }
}

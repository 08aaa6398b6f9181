package org.australis.dataflow.input;

import java.util.HashMap;
import java.util.Map;
import org.australis.transport.Endpoint;

/** The {@link ReaderCohort}s of one group. Those of one interval have different phases, so that their steps do not come at once. */
final class ReaderCohorts {
    private static final int PHASE_COUNT = 8;

    /** Scans are added to a phase in runs of this length. Their replicas then share pages of the frontier file, and few scans need few cohorts. */
    private static final int RUN_LENGTH = 64;

    private record Key(long intervalNanos, int phase) {}

    private final Endpoint endpoint;
    private final ReaderGroup group;
    private final Map<Key, ReaderCohort> cohortsByKey = new HashMap<>();
    private long addedCount;

    ReaderCohorts(Endpoint endpoint, ReaderGroup group) {
        this.endpoint = endpoint;
        this.group = group;
    }

    /** Adds a listener of the group to a cohort, and returns that. */
    ReaderCohort addListener(ScanReader.Listener listener, long intervalNanos) {
        ReaderCohort cohort = cohortsByKey.computeIfAbsent(
                new Key(intervalNanos, (int) (addedCount++ / RUN_LENGTH % PHASE_COUNT)),
                key -> new ReaderCohort(
                        endpoint,
                        group,
                        intervalNanos,
                        Math.floorMod(
                                intervalNanos * key.phase() / PHASE_COUNT - endpoint.monotonicNanos(), intervalNanos),
                        () -> cohortsByKey.remove(key)));
        cohort.addListener(listener);
        return cohort;
    }
}

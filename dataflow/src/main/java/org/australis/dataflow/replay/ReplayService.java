package org.australis.dataflow.replay;

import java.util.LinkedHashMap;
import java.util.Map;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.dataflow.step.WorkMeter;
import org.australis.transport.Endpoint;

/** A node's part in all replays: it owns the jobs of its heads, runs those of any node, and agrees with its peers on who replays. */
public final class ReplayService {
    /** Scans with a lookback up to this duration share their jobs, whose spans are this duration times a power of 2. */
    public static final long BASE_JOB_DURATION = 10 * Timestamps.SECOND;

    /** The input of one region commits sooner and is sparser, so its jobs would give those of all regions a wrong size. */
    private record SchedulerKey(long jobDuration, boolean readsSeveralRegions) {}

    private final Endpoint endpoint;
    private final ReplayWorker worker;
    private final WorkerDirectory workers;
    private final WorkerWarmUp warmUp;
    private final ReplayRoles roles;
    private final Map<SchedulerKey, ReplayScheduler> schedulers = new LinkedHashMap<>();

    /** {@code queries} is the host's live map. The host calls {@link #applyCatalog} after each change. */
    public ReplayService(Endpoint endpoint, CommittedInput input, WorkMeter meter, Map<Long, DeployedQuery> queries) {
        this.endpoint = endpoint;
        worker = new ReplayWorker(endpoint, input, meter, queries);
        workers = new WorkerDirectory(endpoint, queries);
        warmUp = new WorkerWarmUp(
                endpoint, worker, workers, new WarmUpSample.Finder(endpoint, input, workers::listStreams), queries);
        input.setLoadRanker(workers::rankLoad);
        roles = new ReplayRoles(endpoint);
    }

    public void start() {
        worker.start();
        warmUp.start();
    }

    public void applyCatalog(CatalogSnapshot snapshot) {
        workers.applyCatalog(snapshot);
    }

    public ReplayRoles getRoles() {
        return roles;
    }

    /** Opens a reader whose first slice begins at {@code from}. Its jobs are no shorter than {@code scanLookback}, which each reads again. */
    public ReplayReader openReader(ReplayReader.Consumer consumer, long from, long scanLookback) {
        schedulers.values().removeIf(ReplayScheduler::isUnused);
        if (schedulers.isEmpty()) {
            endpoint.scheduler().execute(roles::updateRoles);
        }
        SchedulerKey key = new SchedulerKey(
                Math.max(1, Math.ceilDiv(scanLookback, BASE_JOB_DURATION)) * BASE_JOB_DURATION,
                consumer.findInputRegions().size() > 1);
        return schedulers
                .computeIfAbsent(key, _ -> new ReplayScheduler(endpoint, workers, key.jobDuration()))
                .openReader(consumer, from);
    }
}

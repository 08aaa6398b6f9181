package org.australis.simulation.history;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.engine.plan.QueryPlan;
import org.australis.simulation.workload.Reference;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;

/**
 * All that a finished simulation has recorded.
 *
 * @param samples by tick. The sources sent tick k just after sample k + 1.
 * @param subscribers the subscriptions that ran while the sources were sending
 * @param replays subscriptions from the beginning that started after all streams had closed
 * @param audit the replay of a query, created after all faults, that selects all events from the ingest logs
 */
public record History(
        Topology topology,
        NavigableMap<Integer, ClusterSample> samples,
        List<SourceHistory> sources,
        List<SubscriberHistory> subscribers,
        List<SubscriberHistory> replays,
        SubscriberHistory audit,
        Reference reference) {
    /** Returns whether a site was sending in a tick. */
    public boolean isSending(int site, int tick) {
        return sources.get(site).isSending(tick);
    }

    /** Returns the plan of a subscriber's query, unless the last sample lacks that query. */
    public Optional<QueryPlan> findPlan(SubscriberHistory subscriber) {
        return Optional.ofNullable(samples.lastEntry()
                        .getValue()
                        .catalog()
                        .find(QueryEntry.KIND, subscriber.getQuery().name()))
                .map(QueryEntry::plan);
    }

    /** Returns the result of a query over all input, from its start on. */
    public List<Row> computeExpectedRows(SubscriberHistory subscriber) {
        return reference.computeCompleteResult(subscriber.getQuery().template(), subscriber.getQueryStart());
    }
}

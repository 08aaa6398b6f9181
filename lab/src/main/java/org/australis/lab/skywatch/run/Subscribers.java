package org.australis.lab.skywatch.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.australis.client.AustralisClient;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.runtime.ClusterDirectory;

/** The subscriptions of a run. They share a few clients per region, each with its own event loop. */
final class Subscribers implements AutoCloseable {
    private static final int SUBSCRIPTIONS_PER_CLIENT = 100;

    private final List<AustralisClient> clients = new ArrayList<>();
    private final List<SubscriptionHistory> histories = new ArrayList<>();

    void subscribeRegion(
            ClusterDirectory directory,
            int regionIndex,
            List<SkyWatchQuery> queries,
            WallClock clock,
            RunListener listener) {
        for (int index = 0; index < queries.size(); index++) {
            if (index % SUBSCRIPTIONS_PER_CLIENT == 0) {
                clients.add(AustralisClient.connect(directory, LocalClusterOptions.formatRegionName(regionIndex)));
            }
            SkyWatchQuery query = queries.get(index);
            SubscriptionHistory history =
                    new SubscriptionHistory(query, regionIndex, clock::getTime, listener::onEvent);
            histories.add(history);
            clients.getLast().subscribe(query.name(), Timestamps.BEGINNING, history);
        }
    }

    List<SubscriptionHistory> listHistories() {
        return List.copyOf(histories);
    }

    /** Returns the names of the subscriptions that do not meet {@code condition}. */
    List<String> listPendingNames(Predicate<SubscriptionHistory> condition) {
        return histories.stream()
                .filter(condition.negate())
                .map(SubscriptionHistory::formatName)
                .toList();
    }

    Optional<String> findFailure() {
        return histories.stream()
                .flatMap(history ->
                        history.findFailure().map(cause -> history.formatName() + " failed: " + cause).stream())
                .findFirst();
    }

    @Override
    public void close() {
        clients.forEach(AustralisClient::close);
    }
}

package org.australis.simulation;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;

/** Measures latency and tentative rows in region splits. Run it with and without australis.delayEveryBucket. */
final class DelayPolicyComparison {
    private DelayPolicyComparison() {}

    public static void main(String[] arguments) {
        for (int outageSeconds : new int[] {3, 5, 10, 60}) {
            for (int seed = 1; seed <= 3; seed++) {
                measureOutage(seed, outageSeconds);
            }
        }
    }

    private static void measureOutage(int seed, int outageSeconds) {
        QuerySpec query = QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r3'");
        Simulation simulation = new Simulation(seed, new Topology(4, 2, 2), List.of(query));
        long start = simulation.getEventTime();
        simulation.getNetwork().isolate("r2");
        simulation.runFor(outageSeconds * SECOND);
        simulation.verify();
        SubscriberHistory subscriber = simulation.getSubscriber(query, "r1");
        Map<Object, Long> latencies = new HashMap<>();
        subscriber
                .getReceipts()
                .forEach(receipt -> receipt.rows().stream()
                        .filter(row -> row.time() >= start
                                && row.time() < start + outageSeconds * SECOND
                                && !List.<Object>of(2, 3).contains(row.values().get(2)))
                        .forEach(row ->
                                latencies.putIfAbsent(row, (receipt.time() - row.time()) / Timestamps.MILLISECOND)));
        List<Long> sorted = latencies.values().stream().sorted().toList();
        System.out.printf(
                Locale.ROOT,
                "outage %d s, seed %d: p50 %d ms, max %d ms, %d distinct tentative rows%n",
                outageSeconds,
                seed,
                sorted.get(sorted.size() / 2),
                sorted.getLast(),
                subscriber.listRows(QueryEvent.Tentative.class).stream()
                        .distinct()
                        .count());
    }
}

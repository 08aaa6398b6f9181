package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.client.subscriber.QueryEvent;
import org.australis.simulation.Simulation;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.CostScales;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The bounds that a cluster at 70 to 90% of its CPU misses. The README's known issues describe them. */
class OverloadLatenessTest {
    private static final long MAX_DELAY_NANOS = 3 * SECOND;
    private static final QuerySpec FIRST_SITE = QuerySpec.of(QueryTemplate.FIRST_SITE);
    private static final QuerySpec HOP = QuerySpec.of(QueryTemplate.HOP, "regions = 'r1,r3'");

    private static final OverloadScenario SCENARIO = new OverloadScenario(
            1,
            new Topology(3, 3, 2),
            SECOND / 20,
            List.of(
                    FIRST_SITE,
                    HOP,
                    QuerySpec.of(QueryTemplate.SESSION),
                    QuerySpec.of(QueryTemplate.PIPELINE, "placement = 'staged'")),
            2,
            0.7,
            0.15,
            Trigger.SPLIT,
            0,
            "r2");

    private SimulatedWorld world;
    private LoadedCluster cluster;
    private Simulation simulation;

    @Test
    @ExpectedToFail(value = "K31", withExceptions = AssertionError.class)
    void liveOutputMeetsItsBoundDuringACorrection() {
        startCluster(SCENARIO, 0.9);
        splitRegion(60);
        // The windows that end in this span have only input that was sent after healing.
        long from = simulation.getEventTime() + 2 * SECOND;
        long to = from + 20 * SECOND;
        SubscriberHistory subscriber = simulation.getSubscriber(HOP, "r1");
        // Backlog threads slow the live ones with which they share cores and caches.
        cluster.updateHosts(host -> host.setSlowdown(1.5));
        simulation.runFor(30 * SECOND);
        cluster.setScales(CostScales.UNSCALED);
        simulation.runFor(15 * SECOND);

        Map<Row, Long> firstReceiptTimes = new HashMap<>();
        for (SubscriberHistory.Receipt receipt : subscriber.getReceipts()) {
            receipt.rows().forEach(row -> firstReceiptTimes.putIfAbsent(row, receipt.time()));
        }
        assertThat(subscriber.listRows(QueryEvent.Stable.class).stream()
                        .filter(row -> row.time() >= from && row.time() < to)
                        .mapToLong(row -> firstReceiptTimes.get(row) - row.time())
                        .max()
                        .orElseThrow())
                .isLessThanOrEqualTo(MAX_DELAY_NANOS);
    }

    @Test
    @ExpectedToFail(value = "K32", withExceptions = AssertionError.class)
    void splitIsCorrectedWithin15Seconds() {
        startCluster(SCENARIO, 0.7);
        splitRegion(60);
        simulation.runFor(15 * SECOND);

        assertThat(cluster.countUnstableSubscribers()).isZero();
    }

    @Test
    @ExpectedToFail(value = "K19", withExceptions = AssertionError.class)
    void outputIsStableSoonAfterTheCpuHasReturned() {
        startCluster(SCENARIO, 0.7);
        cluster.updateHosts(host -> host.setSlowdown(4));
        simulation.runFor(40 * SECOND);
        cluster.updateHosts(host -> host.setSlowdown(1));
        simulation.runFor(15 * SECOND);

        assertThat(cluster.countUnstableSubscribers()).isZero();
    }

    @Test
    @ExpectedToFail(value = "N816", withExceptions = AssertionError.class)
    void liveOutputMeetsItsBoundAfterABurst() {
        startCluster(SCENARIO, 0.7);
        CostScales scales = cluster.getScales();
        // Each row stands for five.
        cluster.setScales(new CostScales(5 * scales.rowScale(), scales.stepScale(), scales.otherScale()));
        simulation.runFor(15 * SECOND);
        cluster.setScales(scales);
        simulation.runFor(MAX_DELAY_NANOS);

        assertThat(measureWorstLag(5)).isLessThanOrEqualTo(MAX_DELAY_NANOS);
    }

    @Test
    @ExpectedToFail(value = "K34", withExceptions = AssertionError.class)
    void busyFragmentsMeetTheirDeadlines() {
        startCluster(SCENARIO, 0.7);
        cluster.updateHosts(host -> host.setSlowdown(3));

        assertThat(measureWorstLag(20)).isLessThanOrEqualTo(MAX_DELAY_NANOS);
    }

    @Test
    @ExpectedToFail(value = "K19", withExceptions = AssertionError.class)
    void liveOutputMeetsItsBoundAfterARestartOfAllNodes() {
        startCluster(SCENARIO, 0.9);
        cluster.getNodes().forEach(SimulatedProcess::kill);
        simulation.runFor(20 * SECOND);
        cluster.restartNodes();
        // The code has not been compiled yet.
        cluster.updateHosts(host -> host.setSlowdown(2));
        simulation.runFor(MAX_DELAY_NANOS);

        assertThat(measureWorstLag(10)).isLessThanOrEqualTo(MAX_DELAY_NANOS);
    }

    @Test
    @ExpectedToFail(value = "K36", withExceptions = AssertionError.class)
    void hotSiteDelaysNoOutput() {
        startCluster(SCENARIO, 0.9);
        cluster.beginHotKey(60 * SECOND);

        assertThat(measureWorstLag(60)).isLessThanOrEqualTo(MAX_DELAY_NANOS);
    }

    @Test
    @ExpectedToFail(value = "K38", withExceptions = AssertionError.class)
    void correctionContinuesWhereItsReplicaFailed() {
        startCluster(SCENARIO, 0.7);
        long splitTime = simulation.getEventTime();
        splitRegion(120);
        SubscriberHistory subscriber = simulation.getSubscriber(HOP, "r1");
        if (!world.tryRunUntil(() -> subscriber.getStableFrontier() > splitTime + 80 * SECOND, 600 * SECOND)) {
            throw new IllegalStateException("the correction has not begun");
        }
        long frontier = subscriber.getStableFrontier();
        cluster.listFragmentStatuses().stream()
                .filter(status -> status.queryId() == findQueryId(HOP) && status.stableFrontier() >= frontier)
                .findFirst()
                .ifPresent(status -> world.getProcess(status.node()).kill());
        simulation.runFor(10 * SECOND);

        assertThat(subscriber.getStableFrontier() - frontier).isGreaterThan(5 * SECOND);
    }

    @Test
    @ExpectedToFail(value = "K20", withExceptions = AssertionError.class)
    void lastingOverloadSlowsTheSources() {
        OverloadResult result = new OverloadSimulation(3, 150, List.of(Trigger.SLOW_CPU), _ -> {}).measureOverload();

        assertThat(result.listFailedChecks()).doesNotContain(Budget.SOURCE_RATE, Severity.LONG_STALL);
    }

    private void startCluster(OverloadScenario scenario, double utilization) {
        world = new SimulatedWorld(scenario.seed());
        cluster = new LoadedCluster(world, scenario);
        simulation = cluster.getSimulation();
        Calibration.calibrateCluster(cluster, utilization);
    }

    private long findQueryId(QuerySpec query) {
        return simulation
                .getCluster()
                .getCatalog()
                .get(QueryEntry.KIND, query.name())
                .id();
    }

    private void splitRegion(int seconds) {
        simulation.getNetwork().isolate("r2");
        simulation.runFor(seconds * SECOND);
        simulation.getNetwork().heal();
    }

    /** Returns the largest distance between the clock and the end of a subscriber's output, tentative or stable. */
    private long measureWorstLag(int seconds) {
        long worstLag = 0;
        for (int second = 0; second < seconds; second++) {
            simulation.runFor(SECOND);
            for (SubscriberHistory subscriber : simulation.getSubscribers()) {
                worstLag = Math.max(worstLag, simulation.getEventTime() - findOutputEnd(subscriber));
            }
        }
        return worstLag;
    }

    private static long findOutputEnd(SubscriberHistory subscriber) {
        return subscriber.getReceipts().stream()
                .mapToLong(receipt -> receipt.event() instanceof QueryEvent.Tentative event ? event.to() : 0)
                .reduce(subscriber.getStableFrontier(), Math::max);
    }
}

package org.australis.lab.history;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.australis.client.AustralisClient;
import org.australis.client.Subscription;
import org.australis.lab.cluster.HttpApi;
import org.australis.lab.cluster.LocalCluster;

/** Runs the subscribers of a run, and registers each with the checker. For one thread. */
final class SubscriberDriver implements AutoCloseable {
    private final LocalCluster cluster;
    private final List<AustralisClient> clients;
    private final HistoryChecker checker;
    private final RunClock clock;
    private final SplittableRandom random;
    private final List<SubscriberLog> logs = new ArrayList<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final CountDownLatch pausesEnded = new CountDownLatch(1);

    /** {@code clients} has one client per region, in the order of the configuration. */
    SubscriberDriver(
            LocalCluster cluster, List<AustralisClient> clients, HistoryChecker checker, RunClock clock, long seed) {
        this.cluster = cluster;
        this.clients = clients;
        this.checker = checker;
        this.clock = clock;
        random = new SplittableRandom(seed);
    }

    /** Gives each query a subscriber in every region, one over HTTP, and one that stops reading for long periods. */
    void startSubscribers(HttpApi api) {
        List<String> regions = cluster.getConfig().listRegions();
        for (CheckedQuery query : CheckedQuery.values()) {
            for (int index = 0; index < regions.size(); index++) {
                subscribeClient(
                        index, query.getName(), new SubscriberLog(query, regions.get(index), regions.get(index)));
            }
            SubscriberLog httpLog = new SubscriberLog(query, "http", null);
            registerLog(httpLog);
            HttpSubscriber httpSubscriber =
                    new HttpSubscriber(api, cluster.getConfig().nodes(), httpLog, clock, random.nextLong());
            var _ = executor.submit(() -> {
                httpSubscriber.readEvents();
                return null;
            });
            Subscription subscription =
                    subscribeInRandomRegion(query.getName(), new SubscriberLog(query, "paused", null));
            long pauseDuration = random.nextLong(10 * SECOND, 300 * SECOND);
            var _ = executor.submit(() -> {
                pauseRepeatedly(subscription, pauseDuration);
                return null;
            });
        }
    }

    Subscription subscribeInRandomRegion(String queryName, SubscriberLog log) {
        return subscribeClient(random.nextInt(clients.size()), queryName, log);
    }

    void endPauses() {
        pausesEnded.countDown();
    }

    /** Returns whether each subscriber with time bounds has stable output up to the elapsed time {@code elapsed}. */
    boolean isStableUntil(long elapsed) {
        return logs.stream()
                .allMatch(log -> log.getRegion() == null || log.getStableFrontier() >= Workload.START_TIME + elapsed);
    }

    boolean haveAllEnded() {
        return logs.stream().allMatch(SubscriberLog::hasEnded);
    }

    private void pauseRepeatedly(Subscription subscription, long pauseDuration) throws InterruptedException {
        while (!pausesEnded.await(10, TimeUnit.SECONDS)) {
            subscription.pause();
            var _ = pausesEnded.await(pauseDuration, TimeUnit.NANOSECONDS);
            subscription.resume();
        }
    }

    private Subscription subscribeClient(int clientIndex, String queryName, SubscriberLog log) {
        registerLog(log);
        return clients.get(clientIndex).subscribe(queryName, log.getStart(), new RecordingListener(log, clock));
    }

    private void registerLog(SubscriberLog log) {
        logs.add(log);
        checker.addSubscriber(log);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}

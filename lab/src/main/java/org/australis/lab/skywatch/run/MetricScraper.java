package org.australis.lab.skywatch.run;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.australis.core.config.ClusterConfig;
import org.australis.lab.cluster.HttpApi;
import org.australis.runtime.ClusterDirectory;

/** Reads each node's metrics periodically. The nodes' turns are spread over the period, so that the scrapes cause no burst. */
final class MetricScraper implements AutoCloseable {
    static final Duration PERIOD = Duration.ofSeconds(5);

    private final MetricHistory history = new MetricHistory();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpApi api;
    private final WallClock clock;
    private final List<ClusterConfig.Node> nodes;

    MetricScraper(ClusterDirectory directory, List<ClusterConfig.Node> nodes, WallClock clock) {
        this.nodes = nodes;
        this.clock = clock;
        // A node has one request at a time, however long it is stalled.
        api = HttpApi.create(directory, Duration.ofMinutes(1));

        for (int index = 0; index < nodes.size(); index++) {
            ClusterConfig.Node node = nodes.get(index);
            Duration firstDelay = PERIOD.multipliedBy(index).dividedBy(nodes.size());
            executor.execute(() -> scrapeUntilInterrupted(node, firstDelay));
        }
    }

    private void scrapeUntilInterrupted(ClusterConfig.Node node, Duration firstDelay) {
        try {
            Thread.sleep(firstDelay);
            while (true) {
                scrapeNode(node);
                Thread.sleep(PERIOD);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the node answered. */
    private boolean scrapeNode(ClusterConfig.Node node) throws InterruptedException {
        try {
            HttpResponse<String> response = api.client()
                    .send(api.createRequest(node, "/metrics").build(), HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                history.addSample(node.name(), clock.getTime(), response.body());
                return true;
            }
        } catch (IOException _) {
            // The node is down or unreachable. Its counters are interpolated from its next sample.
        }
        return false;
    }

    /** Ends the periodic scrapes, takes a last sample of each node, and returns the names of those that did not answer. */
    List<String> finishScraping() throws InterruptedException {
        executor.shutdownNow();
        executor.close();
        List<String> unavailableNodes = new ArrayList<>();
        for (ClusterConfig.Node node : nodes) {
            if (!scrapeNode(node)) {
                unavailableNodes.add(node.name());
            }
        }
        return unavailableNodes;
    }

    MetricHistory getHistory() {
        return history;
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
        api.close();
    }
}

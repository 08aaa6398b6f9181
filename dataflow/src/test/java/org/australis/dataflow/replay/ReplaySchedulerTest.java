package org.australis.dataflow.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;
import org.australis.transport.session.Service;
import org.junit.jupiter.api.Test;

/** More readers than the limit of jobs, each at another time. No worker answers, so every job keeps running. */
class ReplaySchedulerTest {
    private static final int READER_COUNT = 30;
    private static final long READER_DISTANCE = 1000 * SECOND;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Endpoint endpoint = startOwner();
    private final ReplayScheduler scheduler =
            new ReplayScheduler(endpoint, new WorkerDirectory(endpoint, Map.of()), ReplayService.BASE_JOB_DURATION);
    private final List<ReplayReader> readers = LongStream.range(0, READER_COUNT)
            .mapToObj(index -> scheduler.openReader(new CountingConsumer(), index * READER_DISTANCE))
            .toList();
    private int taskCount;

    private final class CountingConsumer implements ReplayReader.Consumer {
        @Override
        public long findReplayLimit() {
            return READER_COUNT * READER_DISTANCE;
        }

        @Override
        public long getCommittedFrontier() {
            return findReplayLimit();
        }

        @Override
        public long findBacklogEnd() {
            return findReplayLimit();
        }

        @Override
        public long findMinJobDuration() {
            return 0;
        }

        @Override
        public Set<String> findInputRegions() {
            return Set.of();
        }

        @Override
        public void onJobProgress() {}

        @Override
        public void onJobFailure() {}

        @Override
        public ReplayTask createTask(long from, long to) {
            assertThat(++taskCount).as("the number of started tasks").isLessThan(10 * READER_COUNT);
            return new ReplayTask(1, List.of(), null, from, to);
        }
    }

    @Test
    void onlyAWaitingReaderEndsTheJobOfAnother() {
        scheduler.scheduleUpdate();
        world.runFor(SECOND / 4);
        ReplayReader lastReader = readers.getLast();
        assertThat(readers.getFirst().isAssigned(0)).isTrue();
        assertThat(lastReader.isAssigned(lastReader.getCursor())).isFalse();

        CompletableFuture<ReplaySlice> read = lastReader.readSlice(lastReader.getCursor(), Timestamps.END);
        world.runFor(SECOND / 2);
        assertThat(read).isNotDone();
        assertThat(lastReader.isAssigned(lastReader.getCursor())).isTrue();
    }

    private Endpoint startOwner() {
        List<ClusterConfig.Node> nodes = IntStream.range(0, 18)
                .mapToObj(index -> new ClusterConfig.Node("n" + index, "r", "localhost", 0, ""))
                .toList();
        ClusterConfig config = new ClusterConfig(nodes, List.of("n0"), Map.of());
        List<Endpoint> endpoints = nodes.stream()
                .map(node -> Endpoints.create(
                        node.name(),
                        "r",
                        config,
                        world.addProcess(node.name(), "r").start(),
                        "token",
                        true,
                        world::fail))
                .toList();
        endpoints.forEach(worker -> worker.messenger().listen(Service.REPLAY, _ -> (_, _) -> {}));
        return endpoints.getFirst();
    }
}

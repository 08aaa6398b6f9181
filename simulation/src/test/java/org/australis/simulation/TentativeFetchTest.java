package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.core.io.Capacities;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.LabelCodec;
import org.australis.dataflow.feed.Segment;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.junit.jupiter.api.Test;

/**
 * An absent site commits while a scan answers a fetch of tentative output. A real consumer nearly always cancels the fetch
 * first, so the random simulation rarely reaches this race.
 */
class TentativeFetchTest {
    private static final long WINDOW_NANOS = SECOND / 2;

    private static final class ResponseRecorder implements SessionHandler {
        final List<Segment> segments = new ArrayList<>();
        final CompletableFuture<List<Segment>> result = new CompletableFuture<>();
        private final FeedRequest request;
        private final LabelCodec labels = new LabelCodec();

        ResponseRecorder(FeedRequest request) {
            this.request = request;
        }

        @Override
        public void onOpen(Session session) {
            session.send(request::write);
        }

        @Override
        public void onMessage(Session session, WireReader message) {
            if (FeedMessage.read(message, labels) instanceof FeedMessage.Data data) {
                segments.add(data.segment());
            } else {
                result.complete(segments);
            }
        }

        @Override
        public void onClose(Session session) {
            result.complete(segments);
        }
    }

    @Test
    void windowThatWasBegunWithoutASiteIsNotFinishedAsStable() {
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(new Capacities(1, 4 << 20, 64 << 10, 32 << 20, 96 << 20, 1L << 30));
        Simulation simulation = new Simulation(world, new Topology(2, 2, 2), List.of(Scenarios.TUMBLE));
        SimulatedCluster cluster = simulation.getCluster();
        List<String> members = cluster.listMembers(InputData.EVENTS, "r1");
        simulation.getSource(0).setSilent(true);
        long from = Math.ceilDiv(simulation.getEventTime() + SECOND, WINDOW_NANOS) * WINDOW_NANOS;
        // A scan without a subscriber is closed.
        cluster.getEndpoint(members.get(1))
                .messenger()
                .connect(
                        members.getFirst(),
                        Service.FEED,
                        TrafficClass.LIVE,
                        new ResponseRecorder(new FeedRequest.Subscribe(findScanFeed(cluster), from)));
        simulation.runFor(10 * SECOND);
        ResponseRecorder fetch =
                new ResponseRecorder(new FeedRequest.Fetch(findScanFeed(cluster), from, from + 4 * WINDOW_NANOS));
        cluster.getEndpoint(members.get(1))
                .messenger()
                .connect(members.getFirst(), Service.FEED, TrafficClass.BULK, fetch);
        assertThat(world.tryRunUntil(() -> !fetch.segments.isEmpty(), 10 * SECOND))
                .isTrue();

        // The next step lasts until after the commit.
        world.getProcess(members.getFirst()).setWorkerSlowdown(2000);
        simulation.getSource(0).setSilent(false);
        simulation.runFor(2 * SECOND);
        world.getProcess(members.getFirst()).setWorkerSlowdown(1);

        assertThat(cluster.await(fetch.result).getLast().isStable())
                .as("whether the site has committed during the fetch")
                .isTrue();
        assertThat(fetch.segments)
                .filteredOn(segment -> segment.from() < from + WINDOW_NANOS)
                .hasSizeGreaterThan(1)
                .noneMatch(Segment::isStable);
    }

    private static FeedId findScanFeed(SimulatedCluster cluster) {
        QueryEntry query = cluster.getCatalog().get(QueryEntry.KIND, Scenarios.TUMBLE.name());
        QueryStreams.Scan streams =
                QueryStreams.find(cluster.getCatalog(), query).scans().getFirst();
        return new FeedId.Scan(query.id(), 0, "r1", 0, streams.membershipVersion(), streams.findStart("r1"));
    }
}

package org.australis.dataflow.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.LabelCodec;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.HeapPressure;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.australis.transport.session.TestNetwork;
import org.junit.jupiter.api.Test;

class LiveBroadcasterTest {
    private final LabelCodec labels = new LabelCodec();
    private final List<FeedMessage> sentMessages = new ArrayList<>();
    private int allowedMessageCount = 1;

    @Test
    void subscriberOnASaturatedConnectionLearnsTheStableFrontier() {
        TestNetwork network = new TestNetwork();
        LiveBroadcaster broadcaster = new LiveBroadcaster(network.startNode("a"), 0, 0);
        Session session = createSession();
        broadcaster.addSubscriber(session, 0);
        List<MissingInput> missing =
                List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", List.of("1"), "", 0));
        broadcaster.announceStableFrontier(100);

        // The connection has credit for half of the segments.
        for (long time = 100; time < 300; time++) {
            broadcaster.pushSegment(Segment.create(time, time + 1, Batch.EMPTY, missing), OriginTimeline.NO_ORIGIN);
            allowedMessageCount += (int) (time % 2);
            broadcaster.onWritable(session);
            network.world.runFor(Timestamps.SECOND / 10);
        }

        assertThat(sentMessages)
                .anyMatch(message -> message instanceof FeedMessage.Status status && status.stableFrontier() == 100);
    }

    @Test
    void subscriberWithoutCreditFetchesALargeSegmentWhoseMemoryWasNeeded() {
        LiveBroadcaster broadcaster = new LiveBroadcaster(new TestNetwork().startNode("a"), 0, 0);
        Session session = createSession();
        broadcaster.addSubscriber(session, 0);
        Column[] columns = {
            new Column.Longs(LongStream.range(0, 50_000).map(RowHash::mix).toArray(), null)
        };
        broadcaster.pushSegment(Segment.create(0, 1, new Batch(50_000, new long[50_000], columns), List.of()), 0);

        HeapPressure.clearSoftReferences();
        allowedMessageCount = 3;
        broadcaster.onWritable(session);

        assertThat(sentMessages.subList(1, sentMessages.size()))
                .containsExactly(new FeedMessage.Status(1, 1, List.of(), OriginTimeline.NO_ORIGIN, false, true));
    }

    @Test
    void liveSegmentOvertakesLaterVersionsOfEarlierSpans() {
        TestNetwork network = new TestNetwork();
        LiveBroadcaster broadcaster = new LiveBroadcaster(network.startNode("a"), 0, 0);
        List<MissingInput> missing =
                List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", List.of("1"), "", 0));
        broadcaster.pushSegment(Segment.create(0, 100, Batch.EMPTY, missing), 0);
        Session session = createSession();
        broadcaster.addSubscriber(session, 0);
        broadcaster.pushSegment(Segment.create(0, 1, Batch.EMPTY, missing), 0);
        broadcaster.pushSegment(Segment.create(1, 2, Batch.EMPTY, missing), 0);
        broadcaster.pushSegment(Segment.create(100, 101, Batch.EMPTY, missing), 0);

        allowedMessageCount = 4;
        broadcaster.onWritable(session);

        assertThat(sentMessages.subList(1, 4))
                .map(message -> (FeedMessage.Data) message)
                .map(data -> data.segment().from())
                .containsExactly(100L, 0L, 1L);
    }

    @Test
    void segmentsWithoutRowsShareAMessageUntilTheLabelChanges() {
        TestNetwork network = new TestNetwork();
        Endpoint endpoint = network.startNode("a");
        LiveBroadcaster broadcaster = new LiveBroadcaster(endpoint, 0, Timestamps.SECOND);
        allowedMessageCount = 100;
        broadcaster.addSubscriber(createSession(), 0);
        long now = endpoint.monotonicNanos();
        List<MissingInput> missing =
                List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", List.of("1"), "", 0));

        for (long time = 0; time <= 10; time++) {
            broadcaster.pushSegment(Segment.create(time, time + 1, Batch.EMPTY, time < 10 ? List.of() : missing), now);
            broadcaster.poll(now + (time == 4 ? 2 : 1) * Timestamps.SECOND);
        }

        assertThat(sentMessages.stream().skip(1))
                .map(message -> ((FeedMessage.Data) message).segment().to())
                .containsExactly(5L, 10L, 11L);
    }

    @SuppressWarnings("unchecked")
    private Session createSession() {
        return (Session) Proxy.newProxyInstance(
                Session.class.getClassLoader(),
                new Class<?>[] {Session.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "isWritable" -> sentMessages.size() < allowedMessageCount;
                    case "hashCode" -> System.identityHashCode(proxy);
                    case "send" -> {
                        WireWriter writer = new WireWriter();
                        ((Consumer<WireWriter>) arguments[0]).accept(writer);
                        yield sentMessages.add(FeedMessage.read(new WireReader(writer.toByteArray()), labels));
                    }
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}

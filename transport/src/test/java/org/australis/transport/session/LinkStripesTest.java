package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.australis.core.io.Capacities;
import org.australis.core.io.HeapBudget;
import org.australis.core.wire.WireReader;
import org.australis.testkit.SimulatedNetwork;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Node b sends node a messages of random sizes as fast as its credit allows. One connection moves 1 MB/s. */
class LinkStripesTest {
    private static final int CREDIT_BYTES = 400_000;
    private static final long TOTAL_BYTES = 30_000_000;

    private final TestNetwork network = new TestNetwork();
    private final SimulatedNetwork links = network.world.getNetwork();
    private final Endpoint receiver;
    private long sentBytes;
    private long receivedBytes;
    private int sentCount;
    private int receivedCount;
    private int closeCount;

    LinkStripesTest() {
        network.world.setCapacities(new Capacities(16_384, CREDIT_BYTES, 64 << 10, 32 << 20, 96 << 20, 256 << 20));
        links.setRoundTrip("region-a", "region-b", 250 * MILLISECOND);
        links.setWindow(250_000);
        receiver = network.startNode("a");
        network.startNode("b").messenger().listen(Service.FEED, _ -> new Sender());
        network.startNode("c");
    }

    @AfterEach
    void checkForFailures() {
        assertThat(network.failures).isEmpty();
    }

    @Test
    void busyLinkUsesEightConnections() {
        startTransfer();

        assertThat(network.world.tryRunUntil(this::isComplete, 6 * SECOND)).isTrue();
        assertThat(closeCount).isZero();
        assertThat(receiver.heap().getBytes(HeapBudget.Holder.MESSAGES)).isZero();
    }

    @Test
    void nearLinkHasOneConnection() {
        links.setRoundTrip("region-a", "region-b", 5 * MILLISECOND);
        startTransfer();
        network.world.runUntil(this::isComplete, 6 * SECOND);

        assertThat(links.getConnectCount()).isOne();
    }

    @Test
    void framesOfAFailedStripeAreRepeated() {
        startTransfer();
        network.world.runUntil(() -> receivedBytes > TOTAL_BYTES / 4, 6 * SECOND);
        int[] damagedCount = {0};
        // A stripe closes at any frame other than data. At least two of three successive large frames are on stripes.
        links.setInterceptor((sender, frame) -> sender.equals("b") && frame.length > 20_000 && damagedCount[0]++ < 3
                ? new byte[] {(byte) FrameType.RELAY_OFFER.ordinal(), 0}
                : frame);

        assertThat(network.world.tryRunUntil(this::isComplete, 20 * SECOND)).isTrue();
        assertThat(closeCount).isZero();
    }

    @Test
    void relayedPathRepeatsTheFramesOfAllStripes() {
        receiver.messenger().connect("b", Service.FEED, TrafficClass.LIVE, (_, _) -> {});
        network.world.runFor(SECOND);
        startTransfer();
        network.world.runUntil(() -> receivedBytes > TOTAL_BYTES / 4, 6 * SECOND);
        links.split("a", "b");

        assertThat(network.world.tryRunUntil(this::isComplete, 30 * SECOND)).isTrue();
        assertThat(closeCount).isZero();
    }

    @Test
    void stripesOfAnIdleLinkCloseAndOpenAgain() {
        Session session = startTransfer();
        network.world.runUntil(this::isComplete, 6 * SECOND);
        network.world.runFor(35 * SECOND);
        long connectCount = links.getConnectCount();
        sentBytes = 0;
        receivedBytes = 0;
        session.send(_ -> {});

        assertThat(network.world.tryRunUntil(this::isComplete, 6 * SECOND)).isTrue();
        assertThat(links.getConnectCount()).isEqualTo(connectCount + 7);
        assertThat(closeCount).isZero();
    }

    private boolean isComplete() {
        return receivedBytes >= TOTAL_BYTES;
    }

    private Session startTransfer() {
        return receiver.messenger().connect("b", Service.FEED, TrafficClass.BULK, new SessionHandler() {
            @Override
            public void onOpen(Session session) {
                session.send(_ -> {});
            }

            @Override
            public void onMessage(Session session, WireReader message) {
                byte[] bytes = message.readRaw(message.remaining());
                assertThat(Arrays.equals(bytes, createMessage(receivedCount++))).isTrue();
                receivedBytes += bytes.length;
            }

            @Override
            public void onClose(Session session) {
                closeCount++;
            }
        });
    }

    private static byte[] createMessage(int index) {
        SplittableRandom random = new SplittableRandom(index);
        byte[] bytes = new byte[random.nextInt(random.nextBoolean() ? 100 : 300_000)];
        random.nextBytes(bytes);
        return bytes;
    }

    private final class Sender implements SessionHandler {
        @Override
        public void onMessage(Session session, WireReader message) {
            onWritable(session);
        }

        @Override
        public void onWritable(Session session) {
            while (sentBytes < TOTAL_BYTES && session.isWritable()) {
                byte[] bytes = createMessage(sentCount++);
                RecordingHandler.sendBytes(session, bytes);
                sentBytes += bytes.length;
            }
        }
    }
}

package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.australis.core.io.Transport;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class MalformedFrameTest {
    private static final byte[] HANDSHAKE = new Handshake("raw", TestNetwork.TOKEN, TrafficClass.BULK).encode();

    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;
    private final RecordingHandler serverEvents = RecordingHandler.listen(network.startNode("b"));
    private final Transport transport =
            world.addProcess("raw", "region-b").start().transport();

    @Test
    void invalidOrOversizedHandshakeClosesTheConnection() {
        for (byte[] frame : List.of(new byte[0], new byte[40], Arrays.copyOf(HANDSHAKE, Handshake.MAX_BYTES + 1))) {
            RawPeer peer = new RawPeer(frame);
            world.runUntil(() -> peer.closed, 5 * MILLISECOND);
        }
    }

    @Test
    void connectionWithoutHandshakeTimesOut() {
        RawPeer peer = new RawPeer();
        world.runUntil(() -> peer.closed, 6 * SECOND);
    }

    @Test
    void otherProtocolVersionIsRefusedWithItsCause() {
        byte[] handshake = HANDSHAKE.clone();
        handshake[Integer.BYTES] = 99;
        RawPeer peer = new RawPeer(handshake);
        world.runUntil(() -> peer.closed, 6 * SECOND);
        assertThat(new String(peer.frames.getFirst(), StandardCharsets.ISO_8859_1))
                .contains("protocol version 99");
    }

    @Test
    void randomFramesCloseOnlyTheirConnection() {
        Session session = network.startNode("a")
                .messenger()
                .connect("b", Service.FEED, TrafficClass.LIVE, new RecordingHandler());
        SplittableRandom random = world.createRandom();
        int closedCount = 0;
        for (int index = 0; index < 2000; index++) {
            byte[] frame = new byte[random.nextInt(60)];
            random.nextBytes(frame);
            if (frame.length > FrameWriter.HEADER_BYTES && index % 4 != 0) {
                // A valid frame type, acknowledgement and sequence number let the records be parsed.
                frame[0] = 0;
                Arrays.fill(frame, 17, FrameWriter.HEADER_BYTES, (byte) 0);
            }
            RawPeer peer = new RawPeer(HANDSHAKE, frame);
            closedCount += world.tryRunUntil(() -> peer.closed, 3 * MILLISECOND) ? 1 : 0;
        }
        assertThat(closedCount).isGreaterThan(1800);
        RecordingHandler.sendBytes(session, new byte[] {42});
        world.runFor(SECOND);
        assertThat(serverEvents.messages.getLast()).containsExactly(42);
    }

    private final class RawPeer implements Transport.Handler {
        final List<byte[]> frames = new ArrayList<>();
        boolean closed;
        private final byte[][] framesToSend;
        private final Transport.Connection connection;

        RawPeer(byte[]... framesToSend) {
            this.framesToSend = framesToSend;
            connection = transport.connect("b", this);
        }

        @Override
        public void onConnect() {
            Arrays.stream(framesToSend).forEach(connection::send);
        }

        @Override
        public void onFrame(byte[] frame) {
            frames.add(frame);
        }

        @Override
        public void onClose(String cause) {
            closed = true;
        }
    }
}

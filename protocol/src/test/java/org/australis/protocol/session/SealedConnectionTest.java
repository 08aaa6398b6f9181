package org.australis.protocol.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.australis.core.io.Transport;
import org.junit.jupiter.api.Test;

/** The test carries the packets between nodes a and b, as a bridging client does. */
class SealedConnectionTest {
    private static final byte[] FRAME = "a confidential frame".getBytes(StandardCharsets.UTF_8);

    private final RandomGenerator random = new SplittableRandom(1);
    private final Peer dialer = new Peer("a", "secret");

    @Test
    void framesArriveAndAreEncryptedInTransit() {
        Peer target = connectTo(new Peer("b", "secret"));
        byte[] packet = dialer.sealFrame();
        assertThat(new String(packet, StandardCharsets.ISO_8859_1)).doesNotContain("confidential");
        target.connection.receivePacket(packet);
        dialer.connection.receivePacket(target.sealFrame());
        assertThat(target.frames).containsExactly(FRAME);
        assertThat(dialer.frames).containsExactly(FRAME);
        assertThat(target.connection.getCertifiedName()).isEqualTo("a");
    }

    @Test
    void changedPacketClosesTheConnection() {
        Peer target = connectTo(new Peer("b", "secret"));
        byte[] packet = dialer.sealFrame();
        packet[0]++;
        target.assertRefusal(packet);
    }

    @Test
    void repeatedOrReflectedPacketClosesTheConnection() {
        Peer target = connectTo(new Peer("b", "secret"));
        byte[] packet = dialer.sealFrame();
        target.connection.receivePacket(packet);
        target.frames.clear();
        target.assertRefusal(packet);
        dialer.assertRefusal(packet);

        Peer laterTarget = new Peer("b", "secret");
        laterTarget.connection.acceptDialer(laterTarget);
        laterTarget.connection.receivePacket(dialer.packets.getFirst());
        laterTarget.assertRefusal(packet);
    }

    @Test
    void peerWithAnotherSecretIsRefused() {
        connectTo(new Peer("b", "other")).assertRefusal(dialer.sealFrame());
    }

    @Test
    void answerOfAnotherNodeIsRefused() {
        connectTo(new Peer("c", "secret"));
        assertThat(dialer.closed).isTrue();
    }

    @Test
    void skippedPacketClosesTheConnection() {
        Peer target = connectTo(new Peer("b", "secret"));
        dialer.sealFrame();
        target.assertRefusal(dialer.sealFrame());
    }

    @Test
    void changedDialerNameIsRefused() {
        Peer target = new Peer("b", "secret");
        target.connection.acceptDialer(target);
        dialer.connection.dialNode("b", dialer);
        byte[] hello = dialer.packets.getFirst().clone();
        hello[1] = 'c';
        target.connection.receivePacket(hello);
        assertThat(target.connection.getCertifiedName()).isEqualTo("c");
        dialer.connection.receivePacket(target.packets.getFirst());
        target.assertRefusal(dialer.sealFrame());
    }

    @Test
    void twoDialersCannotBeConnected() {
        Peer otherDialer = new Peer("b", "secret");
        dialer.connection.dialNode("b", dialer);
        otherDialer.connection.dialNode("a", otherDialer);
        dialer.connection.receivePacket(otherDialer.packets.getFirst());
        otherDialer.connection.receivePacket(dialer.packets.getFirst());
        otherDialer.assertRefusal(dialer.sealFrame());
    }

    @Test
    void oversizedFirstFrameIsRefused() {
        Peer target = connectTo(new Peer("b", "secret"));
        target.connection.limitFirstFrame(FRAME.length - 1);
        target.assertRefusal(dialer.sealFrame());
    }

    @Test
    void laterFramesHaveTheTransportLimit() {
        Peer target = connectTo(new Peer("b", "secret"));
        target.connection.limitFirstFrame(FRAME.length);
        target.connection.receivePacket(dialer.sealFrame());
        dialer.connection.send(new byte[Transport.MAX_FRAME_BYTES]);
        target.connection.receivePacket(dialer.packets.getLast());
        assertThat(target.frames).hasSize(2);
        target.frames.clear();
        dialer.connection.send(new byte[Transport.MAX_FRAME_BYTES + 1]);
        target.assertRefusal(dialer.packets.getLast());
    }

    private Peer connectTo(Peer target) {
        target.connection.acceptDialer(target);
        dialer.connection.dialNode("b", dialer);
        target.connection.receivePacket(dialer.packets.getFirst());
        dialer.connection.receivePacket(target.packets.getFirst());
        return target;
    }

    private final class Peer implements Transport.Handler {
        final List<byte[]> packets = new ArrayList<>();
        final List<byte[]> frames = new ArrayList<>();
        final SealedConnection connection;
        boolean closed;

        Peer(String name, String secret) {
            connection =
                    new SealedConnection(new SealedConnection.Identity(name, secret, random), packets::add, () -> {});
        }

        byte[] sealFrame() {
            connection.send(FRAME);
            return packets.getLast();
        }

        void assertRefusal(byte[] packet) {
            connection.receivePacket(packet);
            assertThat(frames).isEmpty();
            assertThat(closed).isTrue();
        }

        @Override
        public void onConnect() {}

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

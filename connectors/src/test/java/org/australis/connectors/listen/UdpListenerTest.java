package org.australis.connectors.listen;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class UdpListenerTest {
    /** Nothing reads while 96 MB arrive, so the queue or the kernel's buffer overflows. */
    @Test
    @Timeout(60)
    @EnabledOnOs(OS.LINUX)
    void lostDatagramsAreReported() throws Exception {

        byte[] line = ("{\"ts\": \"2027-01-01\"}" + " ".repeat(60_000)).getBytes(StandardCharsets.UTF_8);
        try (SocketListener listener =
                        SocketListener.bindAddress(ListenAddress.parseAddress("udp://0"), null, _ -> {});
                DatagramSocket sender = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            sender.connect(
                    InetAddress.getLoopbackAddress(),
                    URI.create(listener.getUrl()).getPort());
            int sentCount = 1600;
            for (int index = 0; index < sentCount; index++) {
                sender.send(new DatagramPacket(line, line.length));
            }
            CountingSink sink = new CountingSink();
            Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
                listener.receiveBytes(sink);
                return true;
            }));
            while (sink.byteCount.get() / (line.length + 1) + sink.lostCount.get() < sentCount) {
                Thread.sleep(10);
            }
            assertThat(sink.lostCount.get())
                    .isPositive()
                    .isEqualTo(sentCount - sink.byteCount.get() / (line.length + 1));
        }
    }

    private static final class CountingSink implements ByteSink {
        final AtomicLong byteCount = new AtomicLong();
        final AtomicLong lostCount = new AtomicLong();

        @Override
        public boolean isFull() {
            return false;
        }

        @Override
        public boolean canAppendBytes(long connection) {
            return true;
        }

        @Override
        public void recordPoll(long startNanos) {}

        @Override
        public long openConnection() {
            throw new AssertionError("UDP has no connections");
        }

        @Override
        public void appendBytes(long connection, byte[] bytes, int length) {
            byteCount.addAndGet(length);
        }

        @Override
        public void endConnection(long connection) {
            throw new AssertionError("UDP has no connections");
        }

        @Override
        public void reportLoss(long connection, String cause) {
            lostCount.addAndGet(Long.parseLong(cause.replaceFirst(" datagrams were lost.*", "")));
        }
    }
}

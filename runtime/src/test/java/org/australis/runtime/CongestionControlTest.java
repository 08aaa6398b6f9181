package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.runtime.NettyTransports.CONGESTION_CONTROL;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CongestionControlTest {
    private static final Path ALLOWED_NAMES = Path.of("/proc/sys/net/ipv4/tcp_allowed_congestion_control");

    @Test
    void socketChangesToBbrWhereTheKernelAllowsIt() throws IOException {
        assumeTrue(Epoll.isAvailable()
                && Files.isReadable(ALLOWED_NAMES)
                && Files.readAllLines(ALLOWED_NAMES).getFirst().contains("bbr"));
        EpollSocketChannel channel = new EpollSocketChannel();
        try {
            channel.config()
                    .setOption(
                            new RawUnixChannelOption(
                                    "reno", CONGESTION_CONTROL.level(), CONGESTION_CONTROL.optname(), 4),
                            ByteBuffer.wrap("reno".getBytes(StandardCharsets.US_ASCII)));
            assertThat(readName(channel)).isEqualTo("ren");

            assertThat(NettyTransports.trySelectBbr(channel)).isTrue();
            assertThat(readName(channel)).isEqualTo("bbr");
        } finally {
            channel.fd().close();
        }
    }

    private static String readName(EpollSocketChannel channel) {
        return StandardCharsets.US_ASCII
                .decode(channel.config().getOption(CONGESTION_CONTROL).clear())
                .toString();
    }
}

package org.australis.lab.wan;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.australis.core.config.ClusterConfig;
import org.australis.runtime.NettyTransports;

/** Listens on each region's SOCKS5 port and on the control port. It forwards only to the cluster's own addresses. */
public final class WanEmulator implements AutoCloseable {
    private static final int ACCEPT_BACKLOG = 4096;

    private final EventLoopGroup eventLoops;
    private final WanControlServer controlServer;

    public WanEmulator(ClusterConfig config, WanSettings settings, String token, int threadCount) throws IOException {
        eventLoops = new MultiThreadIoEventLoopGroup(threadCount, NettyTransports.createIoHandlerFactory());
        WanNetwork network = new WanNetwork(config.listRegions(), settings);
        Map<String, ClusterConfig.Node> nodesByAddress = indexAddresses(config);
        boolean started = false;
        try {
            config.socksPorts().forEach((region, port) -> bindSocksPort(network, region, port, nodesByAddress));
            controlServer = new WanControlServer(network, settings.controlPort(), token);
            started = true;
        } finally {
            if (!started) {
                stopEventLoops();
            }
        }
    }

    /** Maps each node's binary and HTTP address to a copy of the node with that port. */
    private static Map<String, ClusterConfig.Node> indexAddresses(ClusterConfig config) {
        Map<String, ClusterConfig.Node> nodesByAddress = new HashMap<>();
        for (ClusterConfig.Node node : config.nodes()) {
            for (int port : new int[] {node.port(), URI.create(node.url()).getPort()}) {
                nodesByAddress.put(
                        node.host() + ":" + port,
                        new ClusterConfig.Node(node.name(), node.region(), node.host(), port, node.url()));
            }
        }
        return nodesByAddress;
    }

    private void bindSocksPort(
            WanNetwork network, String region, int port, Map<String, ClusterConfig.Node> nodesByAddress) {
        var _ = new ServerBootstrap()
                .group(eventLoops)
                .channel(NettyTransports.getServerSocketChannelClass())
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new SocksHandshakeHandler(network, region, nodesByAddress));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), port)
                .syncUninterruptibly();
    }

    private void stopEventLoops() {
        var _ = eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Override
    public void close() throws IOException {
        controlServer.close();
        stopEventLoops();
    }
}

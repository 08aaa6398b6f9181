package org.australis.lab.wan;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.socksx.v5.DefaultSocks5CommandResponse;
import io.netty.handler.codec.socksx.v5.DefaultSocks5InitialResponse;
import io.netty.handler.codec.socksx.v5.DefaultSocks5PasswordAuthResponse;
import io.netty.handler.codec.socksx.v5.Socks5AddressType;
import io.netty.handler.codec.socksx.v5.Socks5AuthMethod;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequest;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5CommandStatus;
import io.netty.handler.codec.socksx.v5.Socks5CommandType;
import io.netty.handler.codec.socksx.v5.Socks5InitialRequest;
import io.netty.handler.codec.socksx.v5.Socks5InitialRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5Message;
import io.netty.handler.codec.socksx.v5.Socks5PasswordAuthRequest;
import io.netty.handler.codec.socksx.v5.Socks5PasswordAuthRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5PasswordAuthStatus;
import io.netty.handler.codec.socksx.v5.Socks5ServerEncoder;
import java.util.Map;
import org.australis.core.config.ClusterConfig;

/** Answers a SOCKS5 handshake and starts a {@link Tunnel} if the destination is an address of the cluster. */
final class SocksHandshakeHandler extends SimpleChannelInboundHandler<Object> {
    /** The user name that marks the connections of sources. It is a label, not a credential. */
    static final String SOURCE_USER_NAME = "source";

    private static final String DECODER_NAME = "socksDecoder";

    private final WanNetwork network;
    private final String region;
    private final Map<String, ClusterConfig.Node> nodesByAddress;
    private boolean fromSource;

    /** {@code nodesByAddress} has an entry {@code host:port} for each allowed destination. */
    SocksHandshakeHandler(WanNetwork network, String region, Map<String, ClusterConfig.Node> nodesByAddress) {
        this.network = network;
        this.region = region;
        this.nodesByAddress = nodesByAddress;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addFirst(DECODER_NAME, new Socks5InitialRequestDecoder());
        context.pipeline().addFirst(Socks5ServerEncoder.DEFAULT);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        if (!(message instanceof Socks5Message request)
                || request.decoderResult().isFailure()) {
            var _ = context.close();
        } else if (request instanceof Socks5InitialRequest initial) {
            boolean hasUserName = initial.authMethods().contains(Socks5AuthMethod.PASSWORD);
            context.pipeline()
                    .replace(
                            DECODER_NAME,
                            DECODER_NAME,
                            hasUserName ? new Socks5PasswordAuthRequestDecoder() : new Socks5CommandRequestDecoder());
            var _ = context.writeAndFlush(new DefaultSocks5InitialResponse(
                    hasUserName ? Socks5AuthMethod.PASSWORD : Socks5AuthMethod.NO_AUTH));
        } else if (request instanceof Socks5PasswordAuthRequest authentication) {
            fromSource = authentication.username().equals(SOURCE_USER_NAME);
            context.pipeline().replace(DECODER_NAME, DECODER_NAME, new Socks5CommandRequestDecoder());
            var _ = context.writeAndFlush(new DefaultSocks5PasswordAuthResponse(Socks5PasswordAuthStatus.SUCCESS));
        } else if (request instanceof Socks5CommandRequest command) {
            handleCommand(context, command);
        }
    }

    private void handleCommand(ChannelHandlerContext context, Socks5CommandRequest command) {
        ClusterConfig.Node node = nodesByAddress.get(command.dstAddr() + ":" + command.dstPort());
        if (!command.type().equals(Socks5CommandType.CONNECT)) {
            sendFailure(context, Socks5CommandStatus.COMMAND_UNSUPPORTED);
        } else if (node == null) {
            sendFailure(context, Socks5CommandStatus.FORBIDDEN);
        } else {
            new Tunnel(network, context.channel(), region, fromSource, node, connected -> {
                        if (connected) {
                            finishHandshake(context);
                        } else {
                            sendFailure(context, Socks5CommandStatus.CONNECTION_REFUSED);
                        }
                    })
                    .startConnecting();
        }
    }

    private void finishHandshake(ChannelHandlerContext context) {
        var _ = context.writeAndFlush(
                new DefaultSocks5CommandResponse(Socks5CommandStatus.SUCCESS, Socks5AddressType.IPv4));
        context.pipeline().remove(DECODER_NAME);
        context.pipeline().remove(Socks5ServerEncoder.class);
        context.pipeline().remove(this);
    }

    private static void sendFailure(ChannelHandlerContext context, Socks5CommandStatus status) {
        var _ = context.writeAndFlush(new DefaultSocks5CommandResponse(status, Socks5AddressType.IPv4))
                .addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}

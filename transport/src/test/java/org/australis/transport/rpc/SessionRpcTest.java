package org.australis.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;
import org.australis.core.wire.Json;
import org.australis.protocol.RpcMethod;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.session.TestNetwork;
import org.junit.jupiter.api.Test;

class SessionRpcTest {
    private static final RpcMethod<String, String> ECHO = new RpcMethod<>("echo", String.class, String.class);

    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;
    private final Endpoint client = network.startNode("a");
    private final Endpoint server = network.startNode("b");

    @Test
    void firstCallTakesTwoRoundTripsAndLaterCallsOne() {
        server.rpc().register(ECHO, CompletableFuture::completedFuture);
        assertThat(world.await(callEcho(client, "first"), 90 * MILLISECOND)).isEqualTo("first");
        assertThat(world.await(callEcho(client, "second"), 45 * MILLISECOND)).isEqualTo("second");
    }

    @Test
    void localCallUsesNoNetwork() {
        server.rpc().register(ECHO, CompletableFuture::completedFuture);
        assertThat(world.await(callEcho(server, "local"), 0)).isEqualTo("local");
        assertThat(world.getNetwork().getConnectCount()).isZero();
    }

    /** Measures the live heap when it has been decoded. */
    record Listing(boolean[] values, long decoderHeapBytes) {
        Listing {
            decoderHeapBytes = measureLiveHeapBytes();
        }
    }

    @Test
    void textOfALargeResponseIsNotOnTheHeapWhileItIsDecoded() {
        RpcMethod<String, Listing> method = new RpcMethod<>("list", String.class, Listing.class);
        Listing listing = new Listing(new boolean[8 << 20], 0);
        long responseBytes = Json.encode(listing).length;
        server.rpc().register(method, _ -> CompletableFuture.completedFuture(listing));
        long initialBytes = measureLiveHeapBytes();

        Listing response = world.await(server.rpc().call("b", method, "", 2 * SECOND), SECOND);

        assertThat((response.decoderHeapBytes() - initialBytes) / (double) responseBytes)
                .isLessThan(0.6);
        assertThat(response.values()).hasSameSizeAs(listing.values());
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @Test
    void handlerErrorKeepsItsCodeAndMessage() {
        server.rpc().register(ECHO, request -> {
            throw AustralisException.invalid("bad " + request);
        });
        assertFailure(callEcho(client, "value"), Code.INVALID, "bad value");
        assertThat(network.failures).isEmpty();
    }

    @Test
    void unexpectedHandlerExceptionIsReported() {
        server.rpc().register(ECHO, request -> CompletableFuture.failedFuture(new IllegalStateException("bug")));
        assertFailure(callEcho(client, ""), Code.INTERNAL, "bug");
        assertThat(network.failures).singleElement().isInstanceOf(IllegalStateException.class);
    }

    @Test
    void unknownMethodIsNotFound() {
        assertFailure(callEcho(client, ""), Code.NOT_FOUND, "echo");
    }

    @Test
    void wrongTokenIsUnauthorized() {
        server.rpc().register(ECHO, request -> {
            throw new AssertionError("an unauthenticated request was served");
        });
        Endpoint other =
                network.createEndpoint("c", world.addProcess("c", "region-c").start(), "wrong");
        assertFailure(callEcho(other, ""), Code.UNAUTHORIZED, "token");
        assertFailure(callEcho(other, ""), Code.UNAUTHORIZED, "token");
    }

    @Test
    void expiredRequestIsNotSentAfterHealing() {
        List<String> requests = new ArrayList<>();
        server.rpc().register(ECHO, request -> {
            requests.add(request);
            return CompletableFuture.completedFuture(request);
        });
        world.getNetwork().isolate("b");
        assertFailure(callEcho(client, "expired"), Code.UNAVAILABLE, "no response within 2000 ms");
        world.getNetwork().heal();
        world.await(callEcho(client, "current"), SECOND);
        assertThat(requests).containsExactly("current");
    }

    @Test
    void crashFailsASentRequestWithoutResendingIt() {
        server.rpc().register(ECHO, request -> new CompletableFuture<>());
        CompletableFuture<String> response = callEcho(client, "");
        world.runFor(200 * MILLISECOND);
        network.restartNode("b").rpc().register(ECHO, CompletableFuture::completedFuture);
        assertFailure(response, Code.UNAVAILABLE, "the connection closed");
    }

    @Test
    void idleConnectionCloses() {
        server.rpc().register(ECHO, CompletableFuture::completedFuture);
        world.await(callEcho(client, ""), SECOND);
        world.runFor(40 * SECOND);
        long eventCount = world.getEventCount();
        world.runFor(10 * SECOND);
        assertThat(world.getEventCount()).isEqualTo(eventCount);
        assertThat(world.await(callEcho(client, "again"), SECOND)).isEqualTo("again");
    }

    private static CompletableFuture<String> callEcho(Endpoint caller, String request) {
        return caller.rpc().call("b", ECHO, request, 2 * SECOND);
    }

    private void assertFailure(CompletableFuture<String> response, Code expectedCode, String expectedText) {
        assertThatThrownBy(() -> world.await(response, 3 * SECOND))
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        AustralisException.class,
                        error -> assertThat(error.code()).isEqualTo(expectedCode));
    }
}

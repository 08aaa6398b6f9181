package org.australis.runtime;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Resolves host names on other threads, since a lookup blocks for seconds while DNS is cut off. */
final class HostResolver {
    private final Map<String, CompletableFuture<InetAddress>> lookupsByHost = new HashMap<>();

    /** Concurrent calls for one host share a lookup. The result for an IP address is already complete. */
    CompletableFuture<InetAddress> resolveHost(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address != null
                ? CompletableFuture.completedFuture(address)
                : lookupsByHost.compute(
                        host, (_, lookup) -> lookup == null || lookup.isDone() ? startLookup(host) : lookup);
    }

    private static CompletableFuture<InetAddress> startLookup(String host) {
        CompletableFuture<InetAddress> lookup = new CompletableFuture<>();
        Thread.ofPlatform().daemon().name("resolve-" + host).start(() -> {
            try {
                lookup.complete(InetAddress.getAllByName(host)[0]);
            } catch (UnknownHostException exception) {
                lookup.completeExceptionally(exception);
            }
        });
        return lookup;
    }
}

package org.australis.runtime;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Resolves host names on other threads, since a lookup blocks for seconds while DNS is cut off. Starting a thread can
 * block too, so a dispatcher starts them. The event loop calls all methods.
 */
final class HostResolver implements AutoCloseable {
    /** A blocking lookup of all addresses of a host. */
    interface NameService {
        InetAddress[] findAddresses(String host) throws UnknownHostException;
    }

    private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByHost = new HashMap<>();
    private final Map<String, InetAddress> failedAddressesByHost = new HashMap<>();
    private final NameService nameService;
    private final ThreadPoolExecutor dispatcher = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("resolver").factory());

    /** Starts the dispatcher, unless all of {@code hosts} are IP addresses. */
    HostResolver(List<String> hosts, NameService nameService) {
        this.nameService = nameService;
        if (hosts.stream().anyMatch(host -> NetUtil.createByteArrayFromIpAddressString(host) == null)) {
            dispatcher.prestartCoreThread();
        }
    }

    /** Concurrent calls for one host share a lookup. The result for an IP address is already complete. */
    CompletableFuture<List<InetAddress>> resolveHost(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address != null
                ? CompletableFuture.completedFuture(List.of(address))
                : lookupsByHost.compute(
                        host, (_, lookup) -> lookup == null || lookup.isDone() ? startLookup(host) : lookup);
    }

    /** Rotates {@code addresses} to begin after the last that failed, since the caller may time out before a second. */
    List<InetAddress> orderAddresses(String host, List<InetAddress> addresses) {
        List<InetAddress> ordered = new ArrayList<>(addresses);
        Collections.rotate(ordered, -ordered.indexOf(failedAddressesByHost.get(host)) - 1);
        return ordered;
    }

    void recordFailure(String host, InetAddress address) {
        failedAddressesByHost.put(host, address);
    }

    @Override
    public void close() {
        dispatcher.shutdown();
    }

    private CompletableFuture<List<InetAddress>> startLookup(String host) {
        CompletableFuture<List<InetAddress>> lookup = new CompletableFuture<>();
        dispatcher.execute(() -> Thread.ofPlatform()
                .daemon()
                .name("resolve-" + host)
                .start(() -> {
                    try {
                        lookup.complete(List.of(nameService.findAddresses(host)));
                    } catch (UnknownHostException exception) {
                        lookup.completeExceptionally(exception);
                    }
                }));
        return lookup;
    }
}

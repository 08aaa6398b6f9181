package org.australis.protocol.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.MemoryBudget;
import org.australis.protocol.security.Authenticator;
import org.australis.protocol.security.Principal;
import org.jspecify.annotations.Nullable;

/** The session layer of one endpoint: its dialers and links, and the timer and flush task that they share. */
public final class SessionMessenger implements Messenger {
    private static final long TICK_NANOS = 50 * Timestamps.MILLISECOND;

    /** An endpoint that has only working CONTROL links runs this many ticks at once, so an idle node rarely wakes up. */
    private static final int IDLE_TICKS_PER_RUN = 7;
    /** Two of the slower heartbeat intervals. */
    private static final long RESPONSIVE_NANOS = 1500 * Timestamps.MILLISECOND;

    private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

    private record DialerKey(
            String nodeName,
            TrafficClass trafficClass,
            @Nullable String relayRegion) {}

    private final String name;
    private final ClusterConfig config;
    private final RelaySelector relaySelector;
    private final MemoryBudget clientMessageBudget = MemoryBudget.createHeapShare("the messages of clients", 8);
    private final Environment environment;
    private final String token;
    private final Authenticator authenticator;
    private final Consumer<Throwable> failureListener;
    private final Map<Service, Function<Session, SessionHandler>> acceptors = new EnumMap<>(Service.class);
    private final Map<DialerKey, Dialer> dialers = new LinkedHashMap<>();
    private final Map<String, List<Link>> linksByPeer = new LinkedHashMap<>();
    private final ArrayDeque<Link> linksToFlush = new ArrayDeque<>();
    private @Nullable WireWriter spareBuffer;
    private Scheduler.@Nullable Timer tickTimer;
    private int ticksPerRun;
    private Handshake.PeerKind peerKind = Handshake.PeerKind.CLIENT;

    /** See {@code Endpoints.create} for the parameters. */
    public SessionMessenger(
            String name,
            String region,
            ClusterConfig config,
            Environment environment,
            String token,
            Authenticator authenticator,
            Consumer<Throwable> failureListener) {
        this.name = name;
        this.environment = environment;
        this.token = token;
        this.authenticator = authenticator;
        this.failureListener = failureListener;
        this.config = config;
        relaySelector = new RelaySelector(
                name, region, config, nodeName -> hasRecentFrame(nodeName, false), environment.random());
    }

    /** Starts accepting connections from other processes, and relaying theirs. */
    public void acceptConnections() {
        peerKind = Handshake.PeerKind.NODE;
        authenticator.addRevocationListener(this::closeRevokedLinks);
        environment.transport().listen(this::acceptConnection);
        listen(Service.RELAY, session -> new TunnelForwarder(environment.transport(), config));
    }

    @Override
    public Session connect(String nodeName, Service service, TrafficClass trafficClass, SessionHandler handler) {
        return getDialer(new DialerKey(nodeName, trafficClass, null)).addSession(service, handler);
    }

    @Override
    public Session connectThroughRegion(String relayRegion, String nodeName, Service service, SessionHandler handler) {
        return getDialer(new DialerKey(nodeName, TrafficClass.LIVE, relayRegion))
                .addSession(service, handler);
    }

    @Override
    public void listen(Service service, Function<Session, SessionHandler> acceptor) {
        if (acceptors.putIfAbsent(service, acceptor) != null) {
            throw new IllegalStateException("service " + service + " already has an acceptor");
        }
    }

    @Override
    public boolean isResponsive(String nodeName) {
        return isLocal(nodeName) || hasRecentFrame(nodeName, true);
    }

    static int toTicks(long nanos) {
        return (int) (nanos / TICK_NANOS);
    }

    MemoryBudget getClientMessageBudget() {
        return clientMessageBudget;
    }

    int getCreditBytes() {
        return environment.capacities().creditBytes();
    }

    Clock getClock() {
        return environment.clock();
    }

    Scheduler getScheduler() {
        return environment.scheduler();
    }

    Authenticator getAuthenticator() {
        return authenticator;
    }

    RelaySelector getRelaySelector() {
        return relaySelector;
    }

    boolean isLocal(String nodeName) {
        return name.equals(nodeName);
    }

    Handshake createHandshake(TrafficClass trafficClass) {
        return new Handshake(name, token, trafficClass, peerKind);
    }

    Principal authenticatePeer(Handshake handshake, Transport.Connection connection) {
        return handshake.authenticate(
                authenticator, config, connection instanceof LoopbackConnection ? name : connection.getCertifiedName());
    }

    @Nullable
    Function<Session, SessionHandler> findAcceptor(Service service) {
        return acceptors.get(service);
    }

    void reportFailure(Throwable cause) {
        failureListener.accept(cause);
    }

    Transport.Connection openConnection(String nodeName, Transport.Handler handler) {
        return isLocal(nodeName)
                ? LoopbackConnection.connect(getScheduler(), handler, this::acceptConnection)
                : environment.transport().connect(nodeName, handler);
    }

    void addLink(Link link) {
        linksByPeer
                .computeIfAbsent(link.getPeerName(), key -> new ArrayList<>())
                .add(link);
        scheduleTick();
    }

    void removeLink(Link link) {
        linksByPeer.computeIfPresent(link.getPeerName(), (key, links) -> {
            links.remove(link);
            return links.isEmpty() ? null : links;
        });
    }

    /** Returns an empty buffer. An encoder that sends another message gets a second one. */
    WireWriter acquireBuffer() {
        WireWriter buffer = spareBuffer == null ? new WireWriter() : spareBuffer;
        spareBuffer = null;
        buffer.clear();
        return buffer;
    }

    void releaseBuffer(WireWriter buffer) {
        if (buffer.array().length <= MAX_RETAINED_BUFFER_BYTES) {
            spareBuffer = buffer;
        }
    }

    void requestFlush(Link link) {
        if (linksToFlush.isEmpty()) {
            getScheduler().execute(this::flushLinks);
        }
        linksToFlush.add(link);
    }

    private Dialer getDialer(DialerKey key) {
        scheduleTick();
        return dialers.computeIfAbsent(
                key, _ -> new Dialer(this, key.nodeName(), key.trafficClass(), key.relayRegion()));
    }

    private boolean hasRecentFrame(String nodeName, boolean includeRelayed) {
        for (Link link : linksByPeer.getOrDefault(nodeName, List.of())) {
            if (link.hasReceivedFrame()
                    && link.getSilenceNanos() < RESPONSIVE_NANOS
                    && (includeRelayed || !link.isRelayed())) {
                return true;
            }
        }
        return false;
    }

    private Transport.Handler acceptConnection(Transport.Connection connection) {
        return new InboundConnection(this, connection);
    }

    private void closeRevokedLinks() {
        for (Link link : linksByPeer.values().stream().flatMap(List::stream).toList()) {
            if (authenticator.isRevoked(link.getPrincipal())) {
                link.refusePeer(Authenticator.createInvalidTokenError());
            } else if (authenticator.isOwnNodeRemoved()) {
                link.close("this node has been removed");
            }
        }
    }

    private void flushLinks() {
        while (!linksToFlush.isEmpty()) {
            linksToFlush.remove().flush();
        }
    }

    void scheduleTick() {
        setTicksPerRun(1);
    }

    /** A {@code count} of 0 stops the ticks. */
    private void setTicksPerRun(int count) {
        if (count != ticksPerRun) {
            ticksPerRun = count;
            if (tickTimer != null) {
                tickTimer.cancel();
            }
            tickTimer = count == 0 ? null : getScheduler().scheduleRepeatedly(count * TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        int tickCount = ticksPerRun;
        long now = getClock().monotonicNanos();
        List<Link> links = new ArrayList<>();
        linksByPeer.values().forEach(links::addAll);
        boolean isIdle = true;
        for (Link link : links) {
            link.tick(now, tickCount);
            isIdle &= link.isControl();
        }
        for (Map.Entry<DialerKey, Dialer> entry : new ArrayList<>(dialers.entrySet())) {
            if (!entry.getValue().tick(now)) {
                dialers.remove(entry.getKey());
            }
        }
        if (dialers.isEmpty() && linksByPeer.isEmpty()) {
            setTicksPerRun(0);
        } else if (isIdle && dialers.values().stream().allMatch(Dialer::isSettled)) {
            setTicksPerRun(IDLE_TICKS_PER_RUN);
        }
    }
}

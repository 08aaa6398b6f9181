package org.australis.transport.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.australis.transport.Authenticator;
import org.australis.transport.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** The session layer of one endpoint: its dialers and links, and the timer and flush task that they share. */
public final class SessionMessenger implements Messenger {

    private record DialerKey(
            String nodeName,
            TrafficClass trafficClass,
            int stripeIndex,
            boolean leadsToSecondRelay,
            boolean isTunnelOnly) {
        DialerKey(String nodeName, TrafficClass trafficClass, int stripeIndex) {
            this(nodeName, trafficClass, stripeIndex, false, false);
        }
    }

    private final String name;
    private final String region;
    private volatile ClusterConfig config;
    private final Set<String> nodeNames = new HashSet<>();
    private final RelaySelector relaySelector;
    private final RelayPool relayPool;
    private final RelayRequester relayRequester = new RelayRequester(this);
    private final RelayResponder relayResponder = new RelayResponder(this);
    private final MemoryBudget clientMessageBudget;
    private final Environment environment;
    private final String token;
    private final Authenticator authenticator;
    private final Consumer<Throwable> failureListener;
    private final Map<Service, Function<Session, SessionHandler>> acceptors = new EnumMap<>(Service.class);
    private final Map<DialerKey, Dialer> dialers = new LinkedHashMap<>();
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private final Set<Link> foreignLinks = new HashSet<>();
    private final LinkTimeouts timeouts;
    private final ObserverClock observerClock;
    private final ArrayDeque<Link> linksToFlush = new ArrayDeque<>();
    private final Deque<WireWriter> receiveBuffers = new ArrayDeque<>();
    private @Nullable WireWriter spareBuffer;
    private Scheduler.@Nullable Timer tickTimer;
    private int ticksPerRun;
    private long wanSentBytes;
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
        this.region = region;
        this.environment = environment;
        clientMessageBudget = MemoryBudget.createHeapShare("the messages of clients", environment.heap(), 8);
        this.token = token;
        this.authenticator = authenticator;
        this.failureListener = failureListener;
        this.config = config;
        config.nodes().forEach(node -> nodeNames.add(node.name()));
        timeouts = new LinkTimeouts(environment.timeouts());
        observerClock = new ObserverClock(environment.clock(), environment.scheduler());
        relaySelector = new RelaySelector(
                name,
                region,
                config,
                this::isDirectlyReachable,
                this::isCutOff,
                environment.random(),
                timeouts.getRetryIntervalNanos(true));
        relayPool = new RelayPool(this, region);
    }

    /** Starts accepting connections from other processes, and relaying theirs. */
    public void acceptConnections() {
        peerKind = Handshake.PeerKind.NODE;
        authenticator.addRevocationListener(this::closeRevokedLinks);
        authenticator.addOriginListener(this::closeLinks);
        environment.transport().listen(this::acceptConnection);
        listen(Service.RELAY, session -> new TunnelForwarder(name, environment.transport(), getConfig()));
    }

    @Override
    public Session connect(String nodeName, Service service, TrafficClass trafficClass, SessionHandler handler) {
        return getDialer(new DialerKey(nodeName, trafficClass, 0)).addSession(service, handler);
    }

    @Override
    public Session connectStripe(String nodeName, Service service, int stripeIndex, SessionHandler handler) {
        return getDialer(new DialerKey(nodeName, TrafficClass.INGEST, stripeIndex))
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
        Peer peer = peers.get(nodeName);
        return isLocal(nodeName) || (peer != null && peer.isReachable());
    }

    @Override
    public long getObserverNanos() {
        return observerClock.getNanos();
    }

    @Override
    public ClusterConfig getConfig() {
        return config;
    }

    @Override
    public void adoptNodes(ClusterConfig later) {
        ClusterConfig adopted = config.adoptNodes(later);
        config = adopted;
        adopted.nodes().stream().filter(node -> nodeNames.add(node.name())).forEach(relaySelector::addNode);
    }

    @Override
    public LinkStatistics getStatistics() {
        Map<TrafficClass, Long> unacknowledgedBytes = new EnumMap<>(TrafficClass.class);
        List<Link> links = listLinks();
        links.forEach(link -> unacknowledgedBytes.merge(link.getTrafficClass(), link.getBytesInFlight(), Long::sum));
        return new LinkStatistics(
                (int) links.stream().filter(Link::isRelayed).count(), unacknowledgedBytes, wanSentBytes);
    }

    /** Opens the session of a tunnel. With {@code mayBeSecondRelay}, it may reach {@code relayName} through another relay. */
    Session connectRelay(
            String relayName, TrafficClass trafficClass, boolean mayBeSecondRelay, SessionHandler handler) {
        // A client's other links carry its token. Without TLS, so does the tunnel.
        boolean isTunnelOnly = peerKind == Handshake.PeerKind.CLIENT && config.usesTls();
        return getDialer(new DialerKey(relayName, trafficClass, 0, mayBeSecondRelay, isTunnelOnly))
                .addSession(Service.RELAY, handler);
    }

    boolean isNodeOfOtherRegion(String peerName) {
        return config.hasNode(peerName) && !config.getNode(peerName).region().equals(region);
    }

    void addWanSentBytes(int byteCount) {
        wanSentBytes += byteCount;
    }

    LinkTimeouts getTimeouts() {
        return timeouts;
    }

    /** Returns the part of the network lag that an idle loop, which polls once per tick, does not have. */
    long getReadDelayNanos() {
        return Math.max(0, getScheduler().getNetworkLagNanos() - timeouts.base().heartbeatIntervalNanos());
    }

    ObserverClock getObserverClock() {
        return observerClock;
    }

    Peer getOrCreatePeer(String peerName) {
        return peers.computeIfAbsent(peerName, _ -> new Peer(observerClock, timeouts));
    }

    @Nullable
    Peer findSettledPeer(String peerName) {
        Peer peer = peers.get(peerName);
        return peer != null && peer.isSettled() ? peer : null;
    }

    boolean isNode(String peerName) {
        return nodeNames.contains(peerName);
    }

    HeapBudget getHeap() {
        return environment.heap();
    }

    MemoryBudget getClientMessageBudget() {
        return clientMessageBudget;
    }

    int getCreditBytes() {
        return environment.capacities().creditBytes();
    }

    Transport getTransport() {
        return environment.transport();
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

    RelayPool getRelayPool() {
        return relayPool;
    }

    RelayRequester getRelayRequester() {
        return relayRequester;
    }

    RelayResponder getRelayResponder() {
        return relayResponder;
    }

    RandomGenerator getRandom() {
        return environment.random();
    }

    boolean hasLiveDialer(String nodeName) {
        return dialers.containsKey(new DialerKey(nodeName, TrafficClass.LIVE, 0));
    }

    @Nullable
    String findRelayInUse(String nodeName) {
        Peer peer = peers.get(nodeName);
        return peer == null ? null : peer.findRelayInUse();
    }

    @Nullable
    Link findResumedLink(Handshake handshake, Principal principal) {
        Peer peer = peers.get(handshake.name());
        return peer == null
                ? null
                : peer.getLinks().stream()
                        .filter(link -> link.isResumedBy(handshake, principal))
                        .findFirst()
                        .orElse(null);
    }

    Handshake createHandshake(
            TrafficClass trafficClass, long linkId, boolean isResumption, boolean isTunnelOnly, Path.Kind pathKind) {
        if (isTunnelOnly) {
            return new Handshake(
                    name,
                    BearerToken.parse(token).hash(),
                    trafficClass,
                    Handshake.PeerKind.TUNNEL_CLIENT,
                    linkId,
                    isResumption,
                    0);
        }
        boolean isRelayedNode = peerKind == Handshake.PeerKind.NODE && pathKind != Path.Kind.DIRECT;
        return new Handshake(
                name,
                token,
                trafficClass,
                isRelayedNode ? Handshake.PeerKind.RELAYED_NODE : peerKind,
                linkId,
                isResumption,
                authenticator.getCatalogOrigin());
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
        link.getPeer().getLinks().add(link);
        scheduleTick();
    }

    void addAcceptedLink(Link link, Handshake handshake) {
        if (authenticator.isCatalogSuperseded()
                || (!handshake.peerKind().isClient()
                        && !isLocal(link.getPeerName())
                        && handshake.catalogOrigin() != authenticator.getCatalogOrigin())) {
            foreignLinks.add(link);
        }
        addLink(link);
    }

    /** See {@link Session#isForeign}. */
    boolean isForeignLink(Link link) {
        return foreignLinks.contains(link);
    }

    void removeLink(Link link) {
        foreignLinks.remove(link);
        link.getPeer().getLinks().remove(link);
        if (link.getPeer().getLinks().isEmpty()) {
            peers.remove(link.getPeerName());
        }
    }

    /** Returns the pool of {@link PartialMessage}. */
    Deque<WireWriter> getReceiveBuffers() {
        return receiveBuffers;
    }

    /** Returns an empty buffer. An encoder that sends another message gets a second one. */
    WireWriter acquireBuffer() {
        WireWriter buffer = spareBuffer == null ? WireWriter.createChunked(0) : spareBuffer;
        spareBuffer = null;
        buffer.clear();
        return buffer;
    }

    void releaseBuffer(WireWriter buffer) {
        if (buffer.size() <= ChunkedBytes.CHUNK_BYTES) {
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
                key,
                _ -> new Dialer(
                        this, key.nodeName(), key.trafficClass(), key.leadsToSecondRelay(), key.isTunnelOnly()));
    }

    boolean isDirectlyReachable(String nodeName) {
        Peer peer = peers.get(nodeName);
        return peer != null && peer.isReachable() && peer.getLinks().stream().noneMatch(Link::isRelayed);
    }

    /** Returns whether a link of live data to {@code nodeName} has stalled, and no direct attempt has been answered. */
    private boolean isCutOff(String nodeName) {
        Dialer dialer = dialers.get(new DialerKey(nodeName, TrafficClass.LIVE, 0));
        return dialer != null && dialer.hasPendingAttempts();
    }

    private List<Link> listLinks() {
        List<Link> links = new ArrayList<>();
        peers.values().forEach(peer -> links.addAll(peer.getLinks()));
        return links;
    }

    private Transport.Handler acceptConnection(Transport.Connection connection) {
        return new InboundConnection(this, connection);
    }

    private void closeRevokedLinks() {
        for (Link link : listLinks()) {
            if (authenticator.isRevoked(link.getPrincipal())) {
                link.refusePeer(Authenticator.createInvalidTokenError());
            } else if (authenticator.isOwnNodeRemoved()) {
                link.close("this node has been removed");
            }
        }
    }

    /** Closes the links whose handshake may now have another verdict. An origin alone does not affect clients. */
    private void closeLinks() {
        for (Link link : listLinks()) {
            boolean isOtherNode = link.getPrincipal().role() == Role.NODE && !isLocal(link.getPeerName());
            if (isOtherNode || isForeignLink(link) || authenticator.isCatalogSuperseded()) {
                link.close("this node has learned of a restored catalog");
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
            tickTimer =
                    count == 0 ? null : getScheduler().scheduleUrgently(count * timeouts.getTickNanos(), this::tick);
            advanceObserverClock();
        }
    }

    private void advanceObserverClock() {
        observerClock.tick((ticksPerRun + 1) * timeouts.getTickNanos());
    }

    private void tick() {
        advanceObserverClock();
        long now = getClock().monotonicNanos();
        boolean isIdle = true;
        for (Link link : listLinks()) {
            link.tick(now);
            isIdle &= link.isControl();
        }
        long observedNanos = observerClock.getNanos();
        peers.values().forEach(Peer::sampleReachability);
        relayResponder.sendDueOffers(observedNanos);
        relayPool.tick(observedNanos);
        for (Map.Entry<DialerKey, Dialer> entry : new ArrayList<>(dialers.entrySet())) {
            if (!entry.getValue().tick(observedNanos)) {
                dialers.remove(entry.getKey());
            }
        }
        relayRequester.sendDueRequests(peers, observedNanos);
        if (dialers.isEmpty() && peers.isEmpty()) {
            setTicksPerRun(0);
        } else if (isIdle && dialers.values().stream().allMatch(Dialer::isSettled)) {
            setTicksPerRun(LinkTimeouts.IDLE_TICK_FACTOR);
        }
    }
}

package org.australis.transport.session;

import java.util.function.Function;
import org.australis.core.config.ClusterConfig;

/** Opens and accepts sessions. */
public interface Messenger {

    /**
     * Returns a session that opens as soon as the node is reachable, and reopens after each failure until it is closed.
     * The node may be the local one.
     */
    Session connect(String nodeName, Service service, TrafficClass trafficClass, SessionHandler handler);

    /**
     * Returns an INGEST session like {@link #connect}, on one connection per {@code stripeIndex}, for a transfer that
     * one flow cannot carry. Index 0 is the usual connection.
     */
    Session connectStripe(String nodeName, Service service, int stripeIndex, SessionHandler handler);

    /** Accepts sessions of a service. An accepted session is open when {@code acceptor} gets it. */
    void listen(Service service, Function<Session, SessionHandler> acceptor);

    /** Returns whether a connection to a node exists and the failure detector reports the node as reachable. */
    boolean isResponsive(String nodeName);

    /** Reads the failure detector's clock, which stands still while this process is paused or behind in reading. */
    long getObserverNanos();

    LinkStatistics getStatistics();

    /** Any thread may call it. */
    ClusterConfig getConfig();

    /** See {@link ClusterConfig#adoptNodes}. */
    void adoptNodes(ClusterConfig later);
}

package org.australis.transport.session;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The further connections of a BULK link's direct path, on which the acceptor sends large frames in turn. One TCP connection moves a few
 * megabytes per round trip whatever the credit, because of the kernel's buffers and of packet loss. The dialer opens stripes while much
 * data arrives from far away, and restores the order with a {@link ReorderBuffer}. See journal/striped-links.md.
 *
 * <p>Invariant: when a stripe closes, the acceptor sends all unacknowledged frames again on its path, so no frame is lost with it.
 */
final class LinkStripes {
    private static final int MAX_STRIPE_COUNT = 7;

    /** A path has one connection per this much of its round trip, which gives about 80 MB/s at any distance. */
    private static final long ROUND_TRIP_PER_CONNECTION = 30 * Timestamps.MILLISECOND;

    /** Each connection has one credit, and needs this many times as much heap at both ends. */
    private static final int HEAP_CREDITS_PER_CONNECTION = 16;

    /** A link is busy if it receives this fraction of a credit within {@link #RATE_PERIOD_NANOS}. */
    private static final int BUSY_CREDIT_DIVISOR = 8;

    /** A far connection takes seconds to reach its rate, so a link with stripes stays open between the transfers of one correction. */
    private static final int IDLE_TIMEOUT_FACTOR = 6;

    private static final long RATE_PERIOD_NANOS = Timestamps.SECOND;

    private final SessionMessenger messenger;
    private final Link link;
    private final FrameWriter writer;
    private final List<Stripe> stripes = new ArrayList<>();

    /** The path that {@link #stripes} belong to. */
    private @Nullable Path path;

    private int lastIndex;
    private long periodEndNanos = Long.MIN_VALUE;
    private long periodBytes;
    private long lastBusyNanos;
    private long nextOpenNanos = Long.MIN_VALUE;

    LinkStripes(SessionMessenger messenger, Link link, FrameWriter writer) {
        this.messenger = messenger;
        this.link = link;
        this.writer = writer;
    }

    /** On the dialer, records a data frame, and opens the stripes if the link has become busy. */
    void recordReceipt(int byteCount) {
        long now = messenger.getClock().monotonicNanos();
        if (now >= periodEndNanos) {
            periodEndNanos = now + RATE_PERIOD_NANOS;
            periodBytes = 0;
        }
        periodBytes += byteCount;
        if (periodBytes < messenger.getCreditBytes() / BUSY_CREDIT_DIVISOR) {
            return;
        }
        lastBusyNanos = now;
        if (now >= nextOpenNanos && !link.isRelayed()) {
            adoptActivePath();
            long count = Math.min(findMaxCount(), link.getPeerClock().getRoundTripNanos() / ROUND_TRIP_PER_CONNECTION);
            while (stripes.size() < count) {
                stripes.add(new Stripe(null));
                nextOpenNanos = now + messenger.getTimeouts().base().sessionTimeoutNanos();
            }
        }
    }

    long getIdleTimeoutNanos() {
        return (stripes.isEmpty() ? 1 : IDLE_TIMEOUT_FACTOR)
                * messenger.getTimeouts().getIdleTimeoutNanos();
    }

    /** On the dialer, closes the stripes of an idle link, which carry no heartbeat, and those of a former path. */
    void closeUnusedStripes(long now) {
        if (!stripes.isEmpty()
                && (now - lastBusyNanos > getIdleTimeoutNanos()
                        || !link.getActivePath().equals(path))) {
            closeAllStripes();
        }
    }

    /** On the acceptor, returns the handler of a connection whose handshake names it as a stripe, or null if the link takes none. */
    Transport.@Nullable Handler acceptStripe(Transport.Connection connection) {
        adoptActivePath();
        if (link.isRelayed() || stripes.size() >= MAX_STRIPE_COUNT) {
            return null;
        }
        connection.optimizeForThroughput();
        stripes.add(new Stripe(connection));
        return stripes.getLast();
    }

    /** On the acceptor, returns the number of connections that carry the frames of the active path. */
    int countConnections() {
        return stripes.isEmpty() || !link.getActivePath().equals(path)
                ? 1
                : 1 + Math.min(stripes.size(), findMaxCount());
    }

    /** On the acceptor, returns the connection for the next large frame. */
    Transport.Connection selectConnection() {
        lastIndex = (lastIndex + 1) % countConnections();
        return lastIndex == 0 ? link.getActivePath().connection : stripes.get(lastIndex - 1).connection;
    }

    boolean hasUndeliveredFrames() {
        return stripes.stream().anyMatch(stripe -> stripe.connection.hasUndeliveredFrames());
    }

    void closeAllStripes() {
        List.copyOf(stripes).forEach(Stripe::close);
    }

    private void adoptActivePath() {
        if (!link.getActivePath().equals(path)) {
            closeAllStripes();
            path = link.getActivePath();
        }
    }

    private int findMaxCount() {
        long connectionCount =
                messenger.getHeap().getHeapBytes() / HEAP_CREDITS_PER_CONNECTION / messenger.getCreditBytes();
        return Math.clamp(connectionCount - 1, 0, MAX_STRIPE_COUNT);
    }

    private final class Stripe implements Transport.Handler {
        private final Transport.Connection connection;
        private final boolean isAccepted;

        /** Dials the peer if {@code acceptedConnection} is null. */
        Stripe(Transport.@Nullable Connection acceptedConnection) {
            isAccepted = acceptedConnection != null;
            connection = acceptedConnection != null
                    ? acceptedConnection
                    : messenger.openConnection(link.getPeerName(), this);
        }

        @Override
        public void onConnect() {
            connection.deliverInBackground();
            connection.optimizeForThroughput();
            connection.send(messenger
                    .createHandshake(TrafficClass.BULK, link.getId(), true, false, Path.Kind.DIRECT)
                    .toStripe()
                    .encode());
        }

        @Override
        public void onFrame(byte[] frame) {
            onBorrowedFrame(frame, frame.length);
        }

        @Override
        public void onBorrowedFrame(byte[] buffer, int length) {
            if (isAccepted || length == 0 || buffer[0] != FrameType.DATA.ordinal()) {
                // A refusal of the link itself arrives on its path.
                close();
            } else {
                link.receiveFrame(link.getActivePath(), new WireReader(buffer, 0, length));
            }
        }

        @Override
        public void onClose(String cause) {
            close();
        }

        void close() {
            if (stripes.remove(this)) {
                connection.close();
                if (isAccepted && path != null) {
                    writer.repeatFrames(path);
                    link.requestFlush();
                }
            }
        }
    }
}

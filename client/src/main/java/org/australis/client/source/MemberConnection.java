package org.australis.client.source;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.australis.core.wire.WireReader;
import org.australis.protocol.source.MemberMessage;
import org.australis.protocol.source.SourceMessage;
import org.australis.protocol.source.Term;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/** A source's two sessions with one member: LIVE for fresh segments and announcements, and INGEST while it has backlog. */
final class MemberConnection {

    /** A larger segment is bulk input, which reaches the backups only through the log. */
    private static final int MAX_COPIED_BYTES = 1 << 20;

    /** Receives the events of both sessions. */
    interface Listener {
        void onMessage(MemberConnection member, MemberMessage message);

        void onWritable();

        /** A session has closed, so segments without a receipt may be lost. */
        void onInterruption(MemberConnection member);
    }

    private final Endpoint endpoint;
    private final String name;
    private final String table;
    private final String region;
    private final boolean inHomeRegion;
    private final Listener listener;
    private final Session liveSession;

    /** The size of each backlog segment without a receipt. */
    private final Deque<Integer> backlogSizes = new ArrayDeque<>();

    private @Nullable Session backlogSession;
    private long backlogBytes;
    private long backlogCreditBytes;
    private Term primaryTerm = Term.NONE;
    private @Nullable Term followedTerm;

    private boolean readable;
    private int declaredStreamCount;
    private long nextHeartbeatNanos;
    private long lastCopiedId;

    /** {@code service} is {@code SOURCE}, or {@code FALLBACK_SOURCE} for a node that only gets copies and heartbeats. */
    MemberConnection(Endpoint endpoint, String name, Service service, String table, String region, Listener listener) {
        this.endpoint = endpoint;
        this.name = name;
        this.table = table;
        this.region = region;
        this.listener = listener;
        inHomeRegion = endpoint.config().listNodeNames(region).contains(name);
        liveSession = endpoint.messenger().connect(name, service, TrafficClass.LIVE, new Handler(true));
    }

    /** Returns the term in which the member is the primary, or {@link Term#NONE}. */
    Term getPrimaryTerm() {
        return primaryTerm;
    }

    boolean isInHomeRegion() {
        return inHomeRegion;
    }

    /** Returns false if the member has reported that it gets no segments from the primary of {@code term}. */
    boolean mayFollow(Term term) {
        return followedTerm == null || followedTerm.equals(term);
    }

    /** Returns whether the member's frames arrive. Neither late receipts nor a delay of this process count. */
    boolean isReachable() {
        return liveSession.getSilenceNanos() < MemberMessage.computeSilenceLimit(endpoint.timeouts());
    }

    /** Returns whether the node is reachable, and scans can read the live segments that it gets. */
    boolean isReadable() {
        return readable && isReachable();
    }

    /** Sends a segment with its origin, or returns false for lack of credit. */
    boolean trySendLive(PendingSegment segment) {
        if (!liveSession.isWritable()) {
            return false;
        }
        liveSession.send(segment.createMessage(true)::write);

        return true;
    }

    /** Opens the backlog session if needed, and returns whether it has credit. */
    boolean requestBacklogCredit() {
        if (backlogSession == null) {
            backlogSession =
                    endpoint.messenger().connect(name, Service.SOURCE, TrafficClass.INGEST, new Handler(false));
        }
        return (backlogSizes.isEmpty() || backlogBytes < backlogCreditBytes) && backlogSession.isWritable();
    }

    /** Call it after {@link #requestBacklogCredit} has returned true. */
    void sendBacklog(SourceMessage.Segment message) {
        Objects.requireNonNull(backlogSession).send(message::write);
        backlogSizes.add(message.estimateMemoryBytes());
        backlogBytes += backlogSizes.getLast();
    }

    /** Closes the backlog session if it awaits no receipt, which returns its credit to the other sources. */
    void closeIdleBacklogSession() {
        if (backlogSession != null && backlogSizes.isEmpty()) {
            backlogSession.close();
            backlogSession = null;
            backlogCreditBytes = 0;
        }
    }

    /** Sends a copy of each of {@code liveSegments}, by id, that is later than the last copy, as far as credit allows. */
    void sendCopies(NavigableMap<Long, PendingSegment> liveSegments) {
        for (PendingSegment segment : liveSegments.tailMap(lastCopiedId, false).values()) {
            if (!liveSession.isWritable()) {
                return;
            }
            lastCopiedId = segment.id;
            if (segment.getByteCount() <= MAX_COPIED_BYTES) {
                trySendCopy(segment.createMessage(true));
            }
        }
    }

    /** Drops the copy for lack of credit, or if it is too large. */
    void trySendCopy(SourceMessage.Segment message) {
        if (liveSession.isWritable() && message.rows().length <= MAX_COPIED_BYTES) {
            liveSession.send(new SourceMessage.LiveCopy(message)::write);
        }
    }

    /** Sends a heartbeat if one is due. {@code streams} only ever grows. */
    void sendHeartbeat(List<String> streams, boolean waiting) {
        if (liveSession.isOpen() && endpoint.monotonicNanos() >= nextHeartbeatNanos) {
            nextHeartbeatNanos =
                    endpoint.monotonicNanos() + 2 * endpoint.timeouts().heartbeatIntervalNanos();
            liveSession.send(new SourceMessage.Heartbeat(
                    streams.subList(declaredStreamCount, streams.size()),
                    waiting,
                    endpoint.environment().clock().wallNanos())::write);
            declaredStreamCount = streams.size();
        }
    }

    void sendReport(SourceMessage.PendingReport report) {
        liveSession.send(report::write);
    }

    void close() {
        liveSession.close();
        if (backlogSession != null) {
            backlogSession.close();
        }
    }

    private final class Handler implements SessionHandler {
        private final boolean live;

        Handler(boolean live) {
            this.live = live;
        }

        @Override
        public void onOpen(Session session) {
            session.send(new SourceMessage.Hello(table, region, live)::write);
            listener.onWritable();
        }

        @Override
        public void onMessage(Session session, WireReader reader) {
            MemberMessage message = MemberMessage.read(reader);
            if (live && message instanceof MemberMessage.Status status) {
                primaryTerm = status.primaryTerm();
                followedTerm = status.followedTerm();
                readable = status.isReadable();
            } else if (!live && message instanceof MemberMessage.Receipt && !backlogSizes.isEmpty()) {
                backlogBytes -= backlogSizes.removeFirst();
            } else if (message instanceof MemberMessage.Credit credit) {
                backlogCreditBytes = credit.byteCount();
            }
            listener.onMessage(MemberConnection.this, message);
        }

        @Override
        public void onWritable(Session session) {
            listener.onWritable();
        }

        @Override
        public void onClose(Session session) {
            if (live) {
                primaryTerm = Term.NONE;

                declaredStreamCount = 0;
                readable = false;
                lastCopiedId = 0;
            } else {
                backlogSizes.clear();
                backlogBytes = 0;
                backlogCreditBytes = 0;
            }
            listener.onInterruption(MemberConnection.this);
        }
    }
}

package org.australis.dataflow.input;

import java.util.Objects;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/** A subscription at one member with one selection. Each time that its transport session opens, a new {@link InputSession} begins. */
final class MemberLink implements SessionHandler {
    /** Receives what the member sends. */
    interface Listener {
        /**
         * Reports a span of live input.
         *
         * @param block null if the member has only announced the span
         * @param isHistory whether the span reached the member before the session opened
         */
        void onLiveSpan(StreamSpan span, long originNanos, @Nullable RowBlock block, boolean isHistory);

        /** The session has new frontiers, or has closed. */
        void onSessionChange(InputSession session);
    }

    private final String nodeName;
    private final SelectionVersion version;
    private final InputRequest.Subscribe request;
    private final Listener listener;
    private final long creationNanos;
    private final Session transport;
    private TableStreams table;
    private InputSession session;
    private InputRequest.Push push = new InputRequest.Push(new StreamSet(), Timestamps.BEGINNING);
    private boolean hasAnswered;
    private long pushedRowsEnd = Timestamps.BEGINNING;

    MemberLink(
            Endpoint endpoint,
            String nodeName,
            TableStreams table,
            SelectionVersion version,
            InputRequest.Subscribe request,
            Listener listener) {
        this.nodeName = nodeName;
        this.table = table;
        this.version = version;
        this.request = request;
        this.listener = listener;
        creationNanos = endpoint.monotonicNanos();
        session = new InputSession(table);
        transport = endpoint.messenger().connect(nodeName, Service.INPUT, TrafficClass.LIVE, this);
        // A region's input may be reachable only through a relay.
        transport.keepStandbyRelays();
    }

    String getNodeName() {
        return nodeName;
    }

    SelectionVersion getVersion() {
        return version;
    }

    InputSession getSession() {
        return session;
    }

    /** Returns whether the link is younger than {@code timeoutNanos}, and its member has neither accepted nor refused it yet. */
    boolean isConnecting(long nowNanos, long timeoutNanos) {
        return !hasAnswered && nowNanos - creationNanos < timeoutNanos;
    }

    boolean isResponsive(long timeoutNanos) {
        return session.getState() == InputSession.State.LIVE && transport.getSilenceNanos() < timeoutNanos;
    }

    /** Returns whether closing the link would orphan rows of {@code streams}, so that output over them could not be confirmed. */
    boolean hasUnvouchedRows(StreamSet streams) {
        return session.findCommittedFrontier(streams) < pushedRowsEnd;
    }

    /** See {@link InputRequest.Push}. */
    void setPushedStreams(@Nullable StreamSet streams, long from) {
        StreamSet memberIndexes = streams == null || streams.isEmpty()
                ? streams
                : session.getMapping().toMemberIndexes(streams);
        boolean hasChanged = !Objects.equals(memberIndexes, push.streams());
        push = new InputRequest.Push(memberIndexes, from);
        if (hasChanged) {
            sendRequest(push);
        }
    }

    void sendRequest(InputRequest message) {
        transport.send(message::write);
    }

    void applyTable(TableStreams newTable) {
        table = newTable;
        session.applyTable(newTable);
    }

    void close() {
        transport.close();
        session.close();
        listener.onSessionChange(session);
    }

    @Override
    public void onOpen(Session openedTransport) {
        sendRequest(request);
        sendRequest(push);
    }

    @Override
    public boolean borrowsMessages() {
        return true;
    }

    @Override
    public void onMessage(Session source, WireReader message) {
        switch (InputMessage.read(message)) {
            case null -> {}
            case InputMessage.Membership membership -> session.applyMembership(membership);
            case InputMessage.CatalogStreams streams -> session.addCatalogStreams(streams.addedStreams());
            case InputMessage.LiveRows rows -> addRows(rows);
            case InputMessage.Progress progress -> {
                hasAnswered = true;
                session.applyProgress(progress);
                listener.onSessionChange(session);
            }
            case InputMessage unexpected ->
                throw message.createError(
                        "a subscription got " + unexpected.getClass().getSimpleName());
        }
    }

    @Override
    public void onClose(Session closedTransport) {
        hasAnswered = true;
        InputSession closedSession = session;
        closedSession.close();
        session = new InputSession(table);
        pushedRowsEnd = Timestamps.BEGINNING;
        listener.onSessionChange(closedSession);
    }

    private void addRows(InputMessage.LiveRows message) {
        if (message.rows() != null) {
            pushedRowsEnd = Math.max(pushedRowsEnd, message.span().to());
        }
        RowBlock block = new RowBlock(
                session,
                version,
                message.span(),
                Objects.requireNonNullElse(message.rows(), EncodedRows.EMPTY),
                RowBlock.State.UNCOMMITTED);
        if (!block.getSpan().streams().isEmpty()) {
            listener.onLiveSpan(
                    block.getSpan(),
                    transport.toLocalNanos(message.originNanos()),
                    message.rows() == null ? null : block,
                    session.getState() == InputSession.State.OPENING);
        }
    }
}

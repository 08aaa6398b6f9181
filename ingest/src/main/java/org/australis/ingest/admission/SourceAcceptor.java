package org.australis.ingest.admission;

import java.util.List;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.security.SiteAuthorizer;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.protocol.source.MemberMessage;
import org.australis.protocol.source.PendingSpan;
import org.australis.protocol.source.SourceMessage;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;

/** Handles a session that a source has opened, and routes it to the gateway of its partition. */
public final class SourceAcceptor implements SessionHandler {
    /** The partitions that a node knows. */
    public interface Directory {
        @Nullable
        SourceGateway findGateway(PartitionId id);

        /** Returns the status that directs a source to the members, or null if the partition is unknown. */
        MemberMessage.@Nullable Status findRedirection(PartitionId id);
    }

    private final Directory directory;
    private final SiteAuthorizer authorizer;
    private @Nullable PartitionId id;
    private @Nullable SourceGateway gateway;

    public SourceAcceptor(Directory directory, SiteAuthorizer authorizer) {
        this.authorizer = authorizer;
        this.directory = directory;
    }

    @Override
    public void onMessage(Session session, WireReader reader) {
        SourceMessage message = SourceMessage.read(reader);
        if (message instanceof SourceMessage.Hello hello) {
            id = new PartitionId(hello.table(), hello.region());
            gateway = directory.findGateway(id);
        }
        if (id == null) {
            throw AustralisException.corrupt(
                    "the first message of source '" + session.getPeerName() + "' is not a hello");
        }
        if (gateway == null || !gateway.equals(directory.findGateway(id))) {
            MemberMessage.Status status = directory.findRedirection(id);
            if (status != null) {
                session.send(status::write);
            }
            session.close();
            return;
        }
        switch (message) {
            case SourceMessage.Segment segment -> {
                AustralisException refusal = authorizer.findRefusal(id.table(), segment.streams());
                if (refusal == null) {
                    gateway.handleSegment(session, segment);
                } else {
                    // The copy of the catalog may lack a new stream, so the source is told to send that segment again.
                    boolean isDeferred = refusal.code() == AustralisException.Code.NOT_FOUND;
                    session.send(new MemberMessage.Receipt(segment.id(), null, isDeferred ? null : refusal)::write);
                }
            }
            case SourceMessage.LiveCopy copy -> {
                if (authorizer.findRefusal(id.table(), copy.segment().streams()) == null) {
                    gateway.handleCopy(session, copy.segment());
                }
            }
            case SourceMessage.Heartbeat heartbeat ->
                gateway.handleHeartbeat(
                        session,
                        new SourceMessage.Heartbeat(
                                authorizer.removeForbiddenStreams(id.table(), heartbeat.addedStreams()),
                                heartbeat.waiting(),
                                heartbeat.wallNanos()));
            case SourceMessage.PendingReport report ->
                gateway.handleReport(
                        session,
                        new SourceMessage.PendingReport(
                                report.requestId(), removeForbiddenSpans(id.table(), report.spans())));
            case SourceMessage.Hello hello -> {
                if (hello.watching()) {
                    gateway.addWatcher(session);
                } else {
                    gateway.addBacklogSession(session);
                }
            }
        }
    }

    @Override
    public void onClose(Session session) {
        if (gateway != null) {
            gateway.removeSession(session);
        }
    }

    private List<PendingSpan> removeForbiddenSpans(String table, List<PendingSpan> spans) {
        return spans.stream()
                .filter(span -> authorizer.findRefusal(table, span.streams()) == null)
                .toList();
    }
}

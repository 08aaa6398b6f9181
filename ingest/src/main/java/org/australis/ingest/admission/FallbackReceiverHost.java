package org.australis.ingest.admission;

import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.catalog.Catalog;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.security.SiteAuthorizer;
import org.australis.core.io.Scheduler;
import org.australis.core.wire.WireReader;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.source.FallbackReceivers;
import org.australis.protocol.source.MemberMessage;
import org.australis.protocol.source.SourceMessage;
import org.australis.protocol.source.Term;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link FallbackReceiver} for each partition of this node's region whose sources have selected this node among the {@link FallbackReceivers}. */
public final class FallbackReceiverHost {
    private static final Logger LOG = LoggerFactory.getLogger(FallbackReceiverHost.class);
    private static final String DIRECTORY = "ingest-fallback";

    /** A receiver outlasts its last source by this many session timeouts, so that one that restarts finds the earlier rows. */
    private static final int GRACE_TIMEOUT_COUNT = 10;

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final long maxChunkBytes;
    private final Map<PartitionId, OpenReceiver> receivers = new LinkedHashMap<>();
    private long openedCount;
    private Scheduler.@Nullable Timer pollTimer;

    private static final class OpenReceiver {
        private final FallbackReceiver receiver;
        private final Map<Session, StreamSet> streamsBySource = new LinkedHashMap<>();
        private long tableVersion;
        private long lastSourceNanos;

        OpenReceiver(FallbackReceiver receiver) {
            this.receiver = receiver;
        }
    }

    public FallbackReceiverHost(Endpoint endpoint, Catalog catalog, long maxChunkBytes) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.maxChunkBytes = maxChunkBytes;
    }

    public void start() {
        if (!endpoint.storage().list(DIRECTORY).isEmpty()) {
            endpoint.storage().delete(DIRECTORY);
        }
        endpoint.messenger()
                .listen(
                        Service.FALLBACK_SOURCE,
                        session -> new SourceHandler(new SiteAuthorizer(catalog, session.getPrincipal())));
    }

    public @Nullable PartitionView findView(PartitionId id) {
        OpenReceiver open = receivers.get(id);
        return open == null ? null : open.receiver.findView();
    }

    private boolean canReceive(PartitionId id) {
        return id.region().equals(endpoint.region())
                && catalog.getSnapshot().find(PartitionEntry.KIND, id.toString()) != null
                && catalog.describeRestoreHold().isEmpty();
    }

    /** Returns the receiver of {@code id} with the streams of the catalog copy, or null if this node cannot have one now. */
    private @Nullable OpenReceiver tryOpenReceiver(PartitionId id) {
        long tableVersion = catalog.getSnapshot().getEntryVersion(TableEntry.KIND, id.table());
        OpenReceiver open = receivers.get(id);
        if (open != null && open.tableVersion == tableVersion) {
            return open;
        }
        TableEntry table = catalog.getSnapshot().find(TableEntry.KIND, id.table());
        try {
            if (open != null && (table == null || !open.receiver.hasSchemaOf(table))) {
                closeReceiver(id);
                return null;
            }
            if (table == null || !canReceive(id)) {
                return null;
            }
            if (open == null) {
                LOG.warn(
                        "Serving the live input of {} as uncommitted, because a source reaches none of its members",
                        id);
                open = new OpenReceiver(new FallbackReceiver(
                        endpoint.environment(), id, table, DIRECTORY + "/" + openedCount++, maxChunkBytes));
                receivers.put(id, open);
                startPolling();
            }
            open.receiver.applyTable(table);
            open.tableVersion = tableVersion;
            return open;
        } catch (UncheckedIOException exception) {
            LOG.warn("Cannot serve the live input of {}: {}", id, exception.getMessage());
            return null;
        }
    }

    private void startPolling() {
        if (pollTimer == null) {
            pollTimer = endpoint.scheduler()
                    .scheduleRepeatedly(endpoint.timeouts().heartbeatIntervalNanos(), this::pollReceivers);
        }
    }

    private void pollReceivers() {
        long now = endpoint.monotonicNanos();
        for (PartitionId id : List.copyOf(receivers.keySet())) {
            OpenReceiver open = Objects.requireNonNull(receivers.get(id));
            open.streamsBySource.forEach(
                    (session, streams) -> open.receiver.recordSourceActivity(streams, session.getSilenceNanos()));
            open.receiver.limitOffers();
            open.lastSourceNanos = open.streamsBySource.isEmpty() ? open.lastSourceNanos : now;
            if (!canReceive(id)
                    || now - open.lastSourceNanos
                            > GRACE_TIMEOUT_COUNT * endpoint.timeouts().sessionTimeoutNanos()) {
                closeReceiver(id);
            }
        }
        if (receivers.isEmpty() && pollTimer != null) {
            pollTimer.cancel();
            pollTimer = null;
        }
    }

    private void closeReceiver(PartitionId id) {
        LOG.info("No longer serving the live input of {}", id);
        OpenReceiver open = Objects.requireNonNull(receivers.remove(id));
        List.copyOf(open.streamsBySource.keySet()).forEach(Session::close);
        open.receiver.close();
    }

    /** A source connects to all candidates, so only its first heartbeat or copy opens a receiver. */
    private final class SourceHandler implements SessionHandler {
        private final SiteAuthorizer authorizer;
        private @Nullable PartitionId id;

        SourceHandler(SiteAuthorizer authorizer) {
            this.authorizer = authorizer;
        }

        @Override
        public void onMessage(Session session, WireReader reader) {
            SourceMessage message = SourceMessage.read(reader);
            if (id == null && message instanceof SourceMessage.Hello hello) {
                id = new PartitionId(hello.table(), hello.region());
                if (canReceive(id)) {
                    session.send(new MemberMessage.Status(0, List.of(), Term.NONE, Term.NONE, true)::write);
                } else {
                    session.close();
                }
                return;
            }
            if (id == null
                    || !(message instanceof SourceMessage.Heartbeat || message instanceof SourceMessage.LiveCopy)) {
                throw reader.createError("source '" + session.getPeerName() + "' has sent a fallback receiver a "
                        + message.getClass().getSimpleName());
            }
            OpenReceiver open = tryOpenReceiver(id);
            if (open == null) {
                onClose(session);
                session.close();
                return;
            }
            StreamSet streams = open.streamsBySource.computeIfAbsent(session, _ -> new StreamSet());
            if (message instanceof SourceMessage.Heartbeat heartbeat) {
                streams.or(open.receiver.findStreams(
                        authorizer.removeForbiddenStreams(id.table(), heartbeat.addedStreams())));
            } else if (message instanceof SourceMessage.LiveCopy(SourceMessage.Segment segment)
                    && segment.originNanos() != SourceMessage.NO_ORIGIN
                    && authorizer.findRefusal(id.table(), segment.streams()) == null) {
                open.receiver.offerSegment(segment, session.toLocalNanos(segment.originNanos()));
            }
        }

        @Override
        public void onClose(Session session) {
            OpenReceiver open = receivers.get(id);
            if (open != null) {
                open.streamsBySource.remove(session);
            }
        }
    }
}

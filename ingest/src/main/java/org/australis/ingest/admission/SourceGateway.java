package org.australis.ingest.admission;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.australis.catalog.Catalog;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.log.StreamSets;
import org.australis.ingest.replication.Member;
import org.australis.ingest.replication.Primary;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.store.SegmentRows;
import org.australis.protocol.security.Role;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.MemberMessage;
import org.australis.protocol.source.PendingSpan;
import org.australis.protocol.source.SourceMessage;
import org.australis.protocol.source.Term;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the sources of one partition. It keeps no state for a segment that has its receipt. */
public final class SourceGateway {
    private static final Logger LOG = LoggerFactory.getLogger(SourceGateway.class);
    private static final int ANNOUNCED_TERM_COUNT = 8;
    /** The sources share the credit of this many connections as the limit of one poll. */
    private static final int READ_CREDIT_COUNT = 4;

    private final Catalog catalog;
    private final Member member;
    private final Sequencer sequencer;
    private final ClockGuard clockGuard;
    private final ColumnGuard columnGuard;
    private final BacklogQueue backlogQueue;
    private final PendingSpanPoller pendingSpanPoller;
    private final int creditBytes;
    private final Map<Session, Watcher> watchers = new LinkedHashMap<>();
    /** The largest index in any receipt, per source. It is shared by a source's two sessions. */
    private final Map<String, Long> receiptIndexes = new HashMap<>();

    private Term followedTerm = Term.NONE;
    private boolean isReadable;

    /** A session that gets announcements. */
    private static final class Watcher {
        private final Set<String> unresolvedStreams = new LinkedHashSet<>();
        private final StreamSet streams = new StreamSet();
        private LogPosition announced = LogPosition.NONE;
    }

    public SourceGateway(
            Environment environment, Catalog catalog, Member member, Sequencer sequencer, ClockGuard clockGuard) {
        this.catalog = catalog;
        this.member = member;
        this.sequencer = sequencer;
        this.clockGuard = clockGuard;
        columnGuard = new ColumnGuard(catalog, member.getEntry().id().table());
        creditBytes = environment.capacities().creditBytes();
        backlogQueue = new BacklogQueue(environment, member, this::answerSegment);
        pendingSpanPoller = new PendingSpanPoller(environment.scheduler());
    }

    /** Tells the sources if this member has lost or regained contact with the primary, or with the scans. */
    public void updateIsolation() {
        boolean wasReadable = isReadable;
        isReadable =
                member.isReadable() && !member.getStore().getView().getStreams().isEmpty();
        if (isReadable != wasReadable || !followedTerm.equals(member.getFollowedTerm())) {
            followedTerm = member.getFollowedTerm();
            announceStatus();
        }
    }

    /** Counts any frame as a sign of life, since a source's heartbeats may wait behind its segments. */
    public void recordSourceFrames() {
        watchers.forEach((session, watcher) ->
                member.getStore().getView().recordSourceActivity(watcher.streams, session.getSilenceNanos()));
    }

    /** Tells each source about the replica set and this member's role. */
    public void announceStatus() {
        watchers.keySet().forEach(session -> session.send(createStatus()::write));
    }

    /** Continues with the queued backlog if a change of the role or of a backup allows it. */
    public void resumeBacklog() {
        backlogQueue.scheduleAdmission();
    }

    /** Announces the commit index to the sources that wait for it, or to all that have not heard it. */
    public void announceCommit(boolean toAll) {
        LogOutline committed = member.getStore().getCommitted().getOutline().retainLastTerms(ANNOUNCED_TERM_COUNT);
        LogPosition position = committed.getLastPosition();
        watchers.forEach((session, watcher) -> {
            boolean isWaiting = receiptIndexes.getOrDefault(session.getPeerName(), 0L) > watcher.announced.index()
                    || !watcher.announced.term().equals(position.term());
            if ((toAll || isWaiting) && !watcher.announced.equals(position)) {
                watcher.announced = position;
                session.send(new MemberMessage.Commit(committed)::write);
            }
        });
    }

    /** A node that forwards HTTP requests keeps its session when their sender is gone, so it does not count. */
    public boolean isSourceConnected(int streamIndex) {
        return watchers.entrySet().stream()
                .anyMatch(watcher -> watcher.getValue().streams.get(streamIndex)
                        && watcher.getKey().getPrincipal().role() != Role.NODE);
    }

    /** See {@link PendingSpanPoller#fetchSpans}. */
    public CompletableFuture<List<PendingSpan>> fetchPendingSpans() {
        return pendingSpanPoller.fetchSpans(watchers.keySet());
    }

    /**
     * Drops the segments that nodes have forwarded and that are still in transit or queued. A node sends those again whose HTTP
     * requests still wait.
     */
    public void closeForwardingSessions() {
        for (Session session : Stream.concat(watchers.keySet().stream(), backlogQueue.listSessions().stream())
                .toList()) {
            if (session.getPrincipal().role() == Role.NODE) {
                session.close();
                removeSession(session);
            }
        }
    }

    public void close() {
        watchers.keySet().forEach(Session::close);
        backlogQueue.close();
    }

    void addWatcher(Session session) {
        updateIsolation();
        watchers.put(session, new Watcher());
        session.send(createStatus()::write);
        announceCommit(false);
    }

    void addBacklogSession(Session session) {
        backlogQueue.addSession(session);
    }

    void removeSession(Session session) {
        backlogQueue.removeSession(session);
        columnGuard.removeSession(session);
        watchers.remove(session);
        if (watchers.keySet().stream().noneMatch(other -> other.getPeerName().equals(session.getPeerName()))) {
            receiptIndexes.remove(session.getPeerName());
            clockGuard.removeSource(session.getPeerName());
        }
    }

    void handleHeartbeat(Session session, SourceMessage.Heartbeat heartbeat) {
        Watcher watcher = watchers.get(session);
        if (watcher == null) {
            return;
        }
        clockGuard.recordSourceClock(session.getPeerName(), heartbeat.wallNanos());
        if (heartbeat.waiting()) {
            member.recordDemand();
        }
        watcher.unresolvedStreams.addAll(heartbeat.addedStreams());
        watcher.unresolvedStreams.removeIf(name -> {
            int index = member.getStore().getCommitted().findStreamIndex(name);
            if (index >= 0) {
                watcher.streams.set(index);
            }
            return index >= 0 || watcher.unresolvedStreams.size() > StreamSets.MAX_STREAM_COUNT;
        });
        member.recordSourceActivity(watcher.streams);
    }

    void handleReport(Session session, SourceMessage.PendingReport report) {
        pendingSpanPoller.handleReport(session, report);
    }

    void handleSegment(Session session, SourceMessage.Segment message) {
        // A saturated loop polls rarely. With the default limit, it would read less than a fast source sends.
        session.raiseReadLimit(creditBytes / Math.max(1, Math.ceilDiv(watchers.size(), READ_CREDIT_COUNT)));
        if (watchers.containsKey(session)) {
            answerSegment(session, message);
        } else {
            backlogQueue.addSegment(session, message);
        }
    }

    /** Makes a live segment readable ahead of the log, unless the primary will refuse it as far as this member can tell. */
    void handleCopy(Session session, SourceMessage.Segment message) {
        StreamSet streams = findStreams(message);
        if (streams == null
                || !member.acceptsOffers()
                || message.originNanos() == SourceMessage.NO_ORIGIN
                || !catalog.describeRestoreHold().isEmpty()) {
            return;
        }
        member.recordSourceActivity(streams);
        PartitionStore store = member.getStore();
        try {
            if (store.getView().isReceived(streams, message.from(), message.to())) {
                return;
            }
            SegmentRows segment = SegmentValidator.validate(store.getColumns(), streams, message);
            SegmentRows part = clockGuard.admitSegment(session.getPeerName(), segment)
                    ? SegmentSelection.selectPart(store, segment, message.toleratesPause())
                            .segment()
                    : null;
            if (part != null && sequencer.isAdmissible(part, message.hasAllRows())) {
                member.storeOffer(
                        part.encoded(), part.rows().findDecodedBatch(), session.toLocalNanos(message.originNanos()));
            }
        } catch (AustralisException refusal) {
            LOG.debug(
                    "Ignoring a copy for {}, which the primary answers: {}",
                    member.getEntry().id(),
                    refusal.getMessage());
        } catch (UncheckedIOException exception) {
            LOG.warn("Cannot store a copy for {}: {}", member.getEntry().id(), exception.getMessage());
        }
    }

    /** Returns the indexes of a segment's streams, or null if the creation of one is not known to be committed. */
    private @Nullable StreamSet findStreams(SourceMessage.Segment message) {
        return member.getStore().getCommitted().findStreamIndexes(message.streams());
    }

    private void answerSegment(Session session, SourceMessage.Segment message) {
        MemberMessage.Receipt receipt = new MemberMessage.Receipt(message.id(), null, null);
        try {
            if (member.isMember()) {
                if (member.getPrimary() != null) {
                    member.recordDemand();
                }
                receipt = admitSegment(session, message);
            }
        } catch (UncheckedIOException exception) {
            LOG.warn("Cannot store a segment of {}: {}", member.getEntry().id(), exception.getMessage());
        }
        session.send(receipt::write);
        if (receipt.position() != null) {
            receiptIndexes.put(session.getPeerName(), receipt.position().index());
            if (receipt.position().index() <= member.getStore().getCommitted().getLastIndex()) {
                announceCommit(false);
            }
        }
    }

    private MemberMessage.Receipt admitSegment(Session session, SourceMessage.Segment message) {
        PartitionStore store = member.getStore();
        MemberMessage.Receipt deferral = new MemberMessage.Receipt(message.id(), null, null);
        StreamSet streams = findStreams(message);
        String hold = catalog.describeRestoreHold();
        if (!hold.isEmpty()) {
            return new MemberMessage.Receipt(
                    message.id(), null, new AustralisException(AustralisException.Code.UNAVAILABLE, hold));
        }
        if (streams == null) {
            return deferral;
        }
        SegmentRows segment;
        try {
            segment = SegmentValidator.validate(store.getColumns(), streams, message);
            if (!clockGuard.admitSegment(session.getPeerName(), segment)) {
                return deferral;
            }
        } catch (UnknownColumnException refusal) {
            return columnGuard.confirmRefusal(session, refusal.columnCount)
                    ? new MemberMessage.Receipt(message.id(), null, refusal)
                    : deferral;
        } catch (AustralisException refusal) {
            return new MemberMessage.Receipt(message.id(), null, refusal);
        }
        boolean isLive = message.originNanos() != SourceMessage.NO_ORIGIN;
        long originNanos = isLive ? session.toLocalNanos(message.originNanos()) : PartitionView.NO_ORIGIN;
        member.recordSourceActivity(streams);
        Primary primary = member.getPrimary();
        if (primary != null) {
            SegmentSelection selection = SegmentSelection.selectPart(store, segment, message.toleratesPause());
            AustralisException refusal = admitSelection(primary, selection, message.hasAllRows(), originNanos);
            if ((refusal == null || refusal.code() == AustralisException.Code.TRIMMED) && selection.isDeferred()) {
                return new MemberMessage.Receipt(message.id(), null, null, selection.details());
            }
            if (refusal == null || refusal.code() != AustralisException.Code.UNAVAILABLE) {
                return new MemberMessage.Receipt(
                        message.id(),
                        store.getLogged().getLastPosition(),
                        refusal,
                        describeOutcome(selection, refusal));
            }
            if (refusal instanceof SpaceGuard.SpaceShortageException shortage && shortage.isLasting) {
                deferral =
                        new MemberMessage.Receipt(message.id(), null, shortage, MemberMessage.Details.SPACE_SHORTAGE);
            }
        }
        if (isLive && (message.hasAllRows() || sequencer.findRestoredStream(segment.segment()) == null)) {
            member.offerSegment(segment.encoded(), originNanos);
        }
        return deferral;
    }

    /** Names the paused stream if that alone is the cause of {@code refusal}, which then ends with a RESUME. */
    private MemberMessage.Details describeOutcome(SegmentSelection selection, @Nullable AustralisException refusal) {
        MemberMessage.Details details = selection.details();
        if (refusal == null || refusal.code() != AustralisException.Code.CONFLICT) {
            return details;
        }
        SegmentRows segment = selection.comparedSegment();
        PartitionState logged = member.getStore().getLogged();
        StreamSet pausedStreams = SegmentSelection.findPausedStreams(logged, segment.segment());
        if (pausedStreams.isEmpty()) {
            return details;
        }
        AustralisException overlapOutcome = sequencer.compareOverlaps(segment);
        return overlapOutcome != null && overlapOutcome.code() == AustralisException.Code.CONFLICT
                ? details
                : new MemberMessage.Details(
                        SegmentSelection.getFirstName(logged, pausedStreams), details.abandonedRows(), details.hole());
    }

    /** A source takes the receipt of a deferred segment as proof that the segment does not contradict the log. */
    private @Nullable AustralisException admitSelection(
            Primary primary, SegmentSelection selection, boolean hasAllRows, long originNanos) {
        AustralisException refusal =
                selection.isDeferred() ? sequencer.compareOverlaps(selection.comparedSegment()) : null;
        if (refusal != null && refusal.code() != AustralisException.Code.TRIMMED) {
            return refusal;
        }
        SegmentRows part = selection.segment();
        return part == null ? null : sequencer.admit(primary, part, hasAllRows, originNanos);
    }

    private MemberMessage.Status createStatus() {
        Primary primary = member.getPrimary();
        return new MemberMessage.Status(
                member.getEntry().epoch(),
                member.listReceivers(),
                primary == null ? Term.NONE : primary.getTerm(),
                followedTerm,
                isReadable);
    }
}

package org.australis.client.source;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.time.SpanSet;
import org.australis.protocol.source.Hole;
import org.australis.protocol.source.MemberMessage;
import org.australis.protocol.source.PendingSpan;
import org.australis.protocol.source.SourceMessage;
import org.australis.protocol.source.Term;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the segments of one region. Each goes to the primary, live ones first, and each live one also to every other
 * home member, at all times. A remote member gets such copies only while no reachable home primary feeds it. Nothing
 * is sent because a receipt or a commit is late. See journal/live-copies.md.
 */
final class PartitionChannel implements MemberConnection.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionChannel.class);

    private final Endpoint endpoint;
    private final String table;
    private final String region;
    private final Map<String, MemberConnection> members = new LinkedHashMap<>();
    private final Set<String> streamSet = new HashSet<>();
    private final List<String> streams = new ArrayList<>();
    private final CommitTracker commitTracker;
    private final HistoryDetector historyDetector = new HistoryDetector();
    private final HoleMonitor holeMonitor;
    private final SegmentJoiner joiner;
    private final FallbackCopies fallbackCopies;
    private final SpaceBackoff spaceBackoff = new SpaceBackoff(this::enqueue);
    private final boolean failsWithoutSpace;
    private final Long2ObjectSortedMap<PendingSegment> unfinishedSegments = new Long2ObjectLinkedOpenHashMap<>();
    /** The unfinished segments that are still live, whether or not they have been sent. */
    private final NavigableMap<Long, PendingSegment> liveSegments = new TreeMap<>();
    /** Those of them that the primary has yet to get. */
    private final NavigableMap<Long, PendingSegment> unsentLiveSegments = new TreeMap<>();

    /** The other segments that the primary has yet to get. */
    private final NavigableMap<Long, PendingSegment> unsentBacklog = new TreeMap<>();
    /** The segments that have been sent to the primary and have no receipt. */
    private final Map<Long, PendingSegment> sentSegments = new HashMap<>();

    /** The parts of the joined transmissions among them, by the id of the message. */
    private final Map<Long, List<PendingSegment>> sentParts = new HashMap<>();
    /** The segments that the primary could not take yet. */
    private final Set<PendingSegment> deferredSegments = new LinkedHashSet<>();
    /**
     * The segments that wait for a paused stream. A pause may last for days, so one of them is resent per
     * retry interval, and two more for each segment that the primary logs.
     */
    private final SequencedSet<PendingSegment> pausedSegments = new LinkedHashSet<>();

    private @Nullable MemberConnection primary;
    private Term primaryTerm = Term.NONE;
    private String deferralCause = "";
    private long epoch;
    private long resendNanos;
    private long pausedResendNanos;

    private boolean closed;

    PartitionChannel(
            Endpoint endpoint,
            String table,
            String region,
            int timeColumn,
            List<String> memberNames,
            Consumer<Hole> holeListener,
            boolean failsWithoutSpace) {
        this.failsWithoutSpace = failsWithoutSpace;
        commitTracker = new CommitTracker(endpoint.scheduler(), this::enqueue, this::finishSegment);
        holeMonitor = new HoleMonitor(holeListener);
        this.endpoint = endpoint;
        this.table = table;
        this.region = region;
        joiner = new SegmentJoiner(endpoint.capacities(), timeColumn);
        fallbackCopies = new FallbackCopies(endpoint, table, region);
        addMembers(memberNames);
    }

    boolean hasReachablePrimary() {
        return primary != null && primary.isReachable();
    }

    /** Connects to more nodes. Those that are not members say who is. */
    void addMembers(List<String> names) {
        for (String name : names) {
            members.computeIfAbsent(
                    name, _ -> new MemberConnection(endpoint, name, Service.SOURCE, table, region, this));
        }
    }

    void addSegment(PendingSegment segment) {
        segment.streams.stream().filter(streamSet::add).forEach(streams::add);
        unfinishedSegments.put(segment.id, segment);
        if (!historyDetector.checkHistory(segment.getExtent())) {
            liveSegments.put(segment.id, segment);
        }
        enqueue(segment);
        sendSegments();
    }

    /** Sends a copy of a segment that is not pending. The primary gets one too, since scans read from it first. */
    void offerSegment(SourceMessage.Segment message) {
        message.streams().stream().filter(streamSet::add).forEach(streams::add);
        listLiveReceivers().forEach(member -> member.trySendCopy(message));
    }

    /** Forgets a segment that is complete or cancelled. */
    void removeSegment(PendingSegment segment) {
        liveSegments.remove(segment.id);
        unsentLiveSegments.remove(segment.id);
        unsentBacklog.remove(segment.id);
        sentSegments.remove(segment.id);
        deferredSegments.remove(segment);
        pausedSegments.remove(segment);
        spaceBackoff.removeSegment(segment);
        unfinishedSegments.remove(segment.id);
        commitTracker.removeSegment(segment);
    }

    /** Runs the timeouts. Call it twice per heartbeat interval. */
    void poll() {
        holeMonitor.reportDueHoles(endpoint.monotonicNanos());
        if (endpoint.monotonicNanos() >= resendNanos) {
            deferredSegments.forEach(this::enqueue);
            deferredSegments.clear();
        }
        if (endpoint.monotonicNanos() >= pausedResendNanos) {
            pausedResendNanos = endpoint.monotonicNanos() + endpoint.timeouts().retryIntervalNanos();
            requeuePausedSegments(1);
            spaceBackoff.resendOldestSegments();
        }
        fallbackCopies.poll(members.values().stream().anyMatch(MemberConnection::isReadable));
        sendSegments();
        for (MemberConnection member : members.values()) {
            if (!member.equals(primary) || !hasUnsentSegments()) {
                member.closeIdleBacklogSession();
            }
        }
        // Demand lets a remote member replace the home region, so only the member that should commit hears of it.
        MemberConnection demandTarget = hasReachablePrimary() ? primary : findReachableBackup();
        boolean isWaiting = hasUnsentSegments() || !sentSegments.isEmpty() || !commitTracker.isEmpty();
        listLiveReceivers().forEach(member -> member.sendHeartbeat(streams, isWaiting && member.equals(demandTarget)));
    }

    void close() {
        closed = true;
        fallbackCopies.close();
        members.values().forEach(MemberConnection::close);
    }

    @Override
    public void onMessage(MemberConnection member, MemberMessage message) {
        switch (message) {
            case MemberMessage.Status status -> handleStatus(status);
            case MemberMessage.Commit commit -> commitTracker.handleAnnouncement(commit.committed());
            case MemberMessage.Receipt receipt -> handleReceipt(member, receipt);
            case MemberMessage.Credit _ -> {}
            case MemberMessage.PendingRequest request ->
                member.sendReport(new SourceMessage.PendingReport(request.id(), listPendingSpans()));
        }
        if (hasUnsentSegments()) {
            sendSegments();
        }
    }

    @Override
    public void onWritable() {
        sendSegments();
    }

    @Override
    public void onInterruption(MemberConnection member) {
        if (member.equals(primary)) {
            requeueSentSegments();
        }
        selectPrimary();
        sendSegments();
    }

    /** The segments with a receipt count too, since a new primary may lack them. */
    private List<PendingSpan> listPendingSpans() {
        Map<List<String>, SpanSet> spansByStreams = new LinkedHashMap<>();
        for (PendingSegment segment : unfinishedSegments.values()) {
            SegmentExtent extent = segment.getExtent();
            spansByStreams.computeIfAbsent(extent.streams(), _ -> new SpanSet()).add(extent.from(), extent.to());
        }
        return spansByStreams.entrySet().stream()
                .flatMap(entry -> entry.getValue().toList().stream()
                        .map(span -> new PendingSpan(entry.getKey(), span.from(), span.to())))
                .toList();
    }

    private void handleStatus(MemberMessage.Status status) {
        if (status.epoch() >= epoch && !closed) {
            epoch = status.epoch();
            Map<String, MemberConnection> previousMembers = new LinkedHashMap<>(members);
            members.clear();
            for (String name : status.members()) {
                if (previousMembers.containsKey(name)) {
                    members.put(name, previousMembers.remove(name));
                }
            }
            previousMembers.values().forEach(MemberConnection::close);
            addMembers(status.members());
        }
        selectPrimary();
    }

    private void handleReceipt(MemberConnection member, MemberMessage.Receipt receipt) {
        if (!member.equals(primary)) {
            return;
        }
        List<PendingSegment> parts = sentParts.remove(receipt.segmentId());
        PendingSegment segment = sentSegments.remove(receipt.segmentId());
        if (parts != null) {
            handleJoinedReceipt(parts, receipt);
        } else if (segment != null) {
            applyReceipt(segment, receipt);
        }
    }

    /** Unless the primary has taken all rows, each part is sent alone and gets its own outcome. */
    private void handleJoinedReceipt(List<PendingSegment> parts, MemberMessage.Receipt receipt) {
        boolean appliesToParts = receipt.position() != null
                && receipt.refusal() == null
                && receipt.details().abandonedRows().isEmpty();
        for (PendingSegment part : parts) {
            if (sentSegments.remove(part.id) == null) {
                continue;
            }
            if (appliesToParts) {
                applyReceipt(part, receipt);
            } else if (receipt.details().lacksSpace()) {
                part.joinedParts = null;
                applyReceipt(part, receipt);
            } else {
                part.unansweredCount--;
                part.joinedParts = List.of();
                enqueue(part);
            }
        }
    }

    private void applyReceipt(PendingSegment segment, MemberMessage.Receipt receipt) {
        segment.unansweredCount--;
        if (receipt.position() != null) {
            deferralCause = "";
            requeuePausedSegments(2);
            spaceBackoff.recordLoggedSegment(segment);
            if (receipt.refusal() == null || receipt.refusal().code() == AustralisException.Code.TRIMMED) {
                historyDetector.recordAdmission(segment.getExtent());
                segment.recordAdmission();
            }
            segment.latestReceiptPosition = receipt.position();
            commitTracker.addSegment(segment, receipt.position(), receipt);
        } else if (receipt.refusal() != null
                && (receipt.refusal().code() != AustralisException.Code.UNAVAILABLE
                        || (failsWithoutSpace && receipt.details().lacksSpace()))) {
            segment.applyRefusal(receipt.refusal(), endpoint.scheduler());
        } else if (!receipt.details().pausedStream().isEmpty()) {
            // The primary has compared the segment with its log. Only later segments can advance the pause past it.
            segment.recordAdmission();
            pausedSegments.add(segment);
            segment.reportPause(receipt.details().pausedStream());
        } else {
            if (receipt.refusal() != null
                    && !deferralCause.equals(receipt.refusal().getMessage())) {
                deferralCause = String.valueOf(receipt.refusal().getMessage());
                LOG.warn("The segments of table {} wait: {}", table, deferralCause);
            }
            if (receipt.details().lacksSpace()) {
                spaceBackoff.addSegment(segment);
            } else {
                deferSegment(segment);
            }
        }
    }

    private void deferSegment(PendingSegment segment) {
        if (deferredSegments.isEmpty()) {
            resendNanos = endpoint.monotonicNanos() + endpoint.timeouts().retryIntervalNanos();
        }
        deferredSegments.add(segment);
    }

    private void finishSegment(PendingSegment segment, MemberMessage.Receipt receipt) {
        if (!unfinishedSegments.isEmpty() && unfinishedSegments.firstLongKey() == segment.id) {
            holeMonitor.recordReceipt(segment.streams, receipt.details().hole(), endpoint.monotonicNanos());
        }
        if (receipt.refusal() != null && receipt.refusal().code() != AustralisException.Code.TRIMMED) {
            // A later transmission decides instead, since it may be logged after a RESUME.
            if (!Objects.equals(receipt.position(), segment.latestReceiptPosition)) {
                return;
            }
            if (segment.unansweredCount > 0 && !receipt.details().pausedStream().isEmpty()) {
                // So may an earlier one. The outcome is final once the pause has ended or has passed the segment.
                deferSegment(segment);
            } else {
                segment.applyRefusal(receipt.refusal(), endpoint.scheduler());
            }
        } else {
            segment.acknowledge(receipt.details().abandonedRows(), receipt.refusal(), endpoint.scheduler());
        }
    }

    private void requeuePausedSegments(int maxCount) {
        for (int count = 0; count < maxCount && !pausedSegments.isEmpty(); count++) {
            enqueue(pausedSegments.removeFirst());
        }
    }

    private void selectPrimary() {
        MemberConnection candidate = members.values().stream()
                .filter(member -> !member.getPrimaryTerm().equals(Term.NONE))
                .max(Comparator.comparing(MemberConnection::getPrimaryTerm))
                .orElse(null);
        Term term = candidate == null ? Term.NONE : candidate.getPrimaryTerm();
        if (!term.equals(primaryTerm)) {
            primary = candidate;
            primaryTerm = term;
            requeueSentSegments();
            // The new primary may lack the last segments that the old one logged, and scans need them now.
            liveSegments.values().forEach(this::enqueue);
            if (candidate != null) {
                commitTracker.handleNewPrimary(term);
            }
        }
    }

    private void requeueSentSegments() {
        sentSegments.values().forEach(this::enqueue);
        sentSegments.clear();
        sentParts.clear();
    }

    private void enqueue(PendingSegment segment) {
        if (!segment.future.isDone()) {
            (liveSegments.containsKey(segment.id) ? unsentLiveSegments : unsentBacklog).put(segment.id, segment);
        }
    }

    private boolean hasUnsentSegments() {
        return !unsentLiveSegments.isEmpty() || !unsentBacklog.isEmpty();
    }

    private void sendSegments() {
        long now = endpoint.monotonicNanos();
        while (!liveSegments.isEmpty() && !liveSegments.firstEntry().getValue().isLive(now)) {
            PendingSegment segment = liveSegments.pollFirstEntry().getValue();
            if (unsentLiveSegments.remove(segment.id) != null) {
                unsentBacklog.put(segment.id, segment);
            }
        }
        MemberConnection target = primary;
        if (target != null) {

            sendLiveSegments(target);
            sendBacklog(target);
        }
        for (MemberConnection member : members.values()) {
            if (!member.equals(target) && needsCopies(member)) {
                member.sendCopies(liveSegments);
            }
        }
        MemberConnection fallbackReceiver = fallbackCopies.findReceiver();
        if (fallbackReceiver != null) {
            fallbackReceiver.sendCopies(liveSegments);
        }
    }

    private List<MemberConnection> listLiveReceivers() {
        return Stream.concat(
                        members.values().stream().filter(member -> member.equals(primary) || needsCopies(member)),
                        Stream.ofNullable(fallbackCopies.findReceiver()))
                .toList();
    }

    /** The failure of a remote primary would take a WAN round trip longer to detect, so no member depends on one. */
    private boolean needsCopies(MemberConnection backup) {
        boolean isFedByPrimary =
                primary != null && primary.isReachable() && primary.isInHomeRegion() && backup.mayFollow(primaryTerm);
        return backup.isInHomeRegion() || (!isFedByPrimary && backup.isReachable());
    }

    private void sendLiveSegments(MemberConnection target) {
        while (!unsentLiveSegments.isEmpty()
                && target.trySendLive(unsentLiveSegments.firstEntry().getValue())) {
            recordTransmission(unsentLiveSegments.firstEntry().getValue());
        }
    }

    private void sendBacklog(MemberConnection target) {
        while (!unsentBacklog.isEmpty() && target.requestBacklogCredit()) {
            SegmentJoiner.Transmission transmission = joiner.createTransmission(unsentBacklog);
            target.sendBacklog(transmission.message());
            transmission.parts().forEach(this::recordTransmission);
            if (transmission.parts().size() > 1) {
                sentParts.put(transmission.message().id(), transmission.parts());
            }
        }
    }

    private void recordTransmission(PendingSegment segment) {
        unsentLiveSegments.remove(segment.id);
        unsentBacklog.remove(segment.id);
        segment.latestReceiptPosition = null;
        segment.unansweredCount++;
        sentSegments.put(segment.id, segment);
    }

    private @Nullable MemberConnection findReachableBackup() {
        return members.values().stream()
                .filter(member -> !member.equals(primary) && member.isReachable())
                .findFirst()
                .orElse(null);
    }
}

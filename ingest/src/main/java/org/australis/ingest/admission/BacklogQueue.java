package org.australis.ingest.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.core.io.HeapBudget;
import org.australis.ingest.replication.Member;
import org.australis.ingest.replication.Primary;
import org.australis.protocol.source.MemberMessage;
import org.australis.protocol.source.SourceMessage;
import org.australis.transport.session.Session;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Throttles the backlog of a partition's sources, at foreground priority. A segment waits here until commits have made
 * room in the {@link CommitWindow}, and its receipt then returns credit to its source. The sources share the credit of
 * one connection equally, which bounds the queue.
 */
final class BacklogQueue {
    private static final Logger LOG = LoggerFactory.getLogger(BacklogQueue.class);
    /** Only very large segments, or sources that ignore their credit, reach this. Further segments are deferred. */
    private static final long MAX_QUEUED_BYTES = 2L * SourceMessage.MAX_SEGMENT_BYTES;
    /** One task admits this fraction of a connection's credit, so that the loop's time slices bound the delay of live segments. */
    private static final int TASKS_PER_CREDIT = 64;

    private record QueuedSegment(Session session, SourceMessage.Segment message, int byteCount) {}

    private final Environment environment;
    private final Member member;
    private final BiConsumer<Session, SourceMessage.Segment> admitter;
    private final CommitWindow window = new CommitWindow();
    private final Set<Session> sessions = new LinkedHashSet<>();
    private final Deque<QueuedSegment> segments = new ArrayDeque<>();
    private final HeapBudget.Account account;
    /** {@link Primary#getLiveByteCount} at the last commit of backlog, which may be of an earlier term. */
    private long countedLiveBytes;

    private boolean admissionScheduled;

    /** {@code admitter} sends the receipt of a segment, whether or not {@code member} is the primary. */
    BacklogQueue(Environment environment, Member member, BiConsumer<Session, SourceMessage.Segment> admitter) {
        this.environment = environment;
        this.member = member;
        account = environment.heap().openAccount(HeapBudget.Holder.INGEST_BACKLOG);
        this.admitter = admitter;
    }

    List<Session> listSessions() {
        return List.copyOf(sessions);
    }

    void addSession(Session session) {
        if (sessions.isEmpty()) {
            window.reset();
        }
        if (sessions.add(session)) {
            announceCredit();
        }
    }

    /** The source sends its queued segments again on its next session. */
    void removeSession(Session session) {
        if (sessions.remove(session)) {
            segments.removeIf(segment -> segment.session().equals(session));
            account.setBytes(
                    segments.stream().mapToLong(QueuedSegment::byteCount).sum());
            announceCredit();
        }
    }

    void addSegment(Session session, SourceMessage.Segment message) {
        // A segment that the next task admits is never deferred for other partitions, since those may wait for a slow
        // disk or link.
        boolean mustWait = !segments.isEmpty() || getAvailableBytes() <= 0;
        if (account.getBytes() >= MAX_QUEUED_BYTES
                || (mustWait && account.getHolderBytes() >= MAX_QUEUED_BYTES && account.isHolderOverQuota(8))) {
            session.send(new MemberMessage.Receipt(message.id(), null, null)::write);
            return;
        }
        segments.add(new QueuedSegment(session, message, message.estimateMemoryBytes()));
        account.addBytes(segments.getLast().byteCount());
        scheduleAdmission();
    }

    void scheduleAdmission() {
        if (!admissionScheduled && !segments.isEmpty() && getAvailableBytes() > 0) {
            admissionScheduled = true;
            environment.scheduler().execute(this::admitSegments);
        }
    }

    void close() {
        sessions.forEach(Session::close);
        sessions.clear();
        segments.clear();
        account.setBytes(0);
    }

    private void announceCredit() {
        for (Session session : sessions) {
            session.send(new MemberMessage.Credit(environment.capacities().creditBytes() / sessions.size())::write);
        }
    }

    /** A member that is not the primary logs nothing, so it answers at once. */
    private long getAvailableBytes() {
        Primary primary = member.getPrimary();
        if (primary == null) {
            return Long.MAX_VALUE;
        }
        return member.isCongested() ? 0 : window.getAvailableBytes(primary.isReplicating());
    }

    private void admitSegments() {
        admissionScheduled = false;
        long maxBytes = Math.min(getAvailableBytes(), environment.capacities().creditBytes() / TASKS_PER_CREDIT);
        long byteCount = 0;
        while (byteCount < maxBytes && !segments.isEmpty()) {
            QueuedSegment segment = segments.removeFirst();
            account.addBytes(-segment.byteCount());
            byteCount += segment.byteCount();
            admitSegment(segment);
        }
        Primary primary = member.getPrimary();
        if (primary != null && byteCount > 0) {
            awaitCommit(primary, byteCount);
        }
        scheduleAdmission();
    }

    private void admitSegment(QueuedSegment segment) {
        try {
            admitter.accept(segment.session(), segment.message());
        } catch (AustralisException exception) {
            LOG.warn(
                    "Resetting the backlog session of {} with {}: {}",
                    segment.session().getPeerName(),
                    member.getEntry().id(),
                    exception.getMessage());
            segment.session().close();
            removeSession(segment.session());
        }
    }

    private void awaitCommit(Primary primary, long byteCount) {
        window.recordAdmission(byteCount);
        long priorLiveBytes = primary.getLiveByteCount();
        Futures.addCallbacks(
                primary.awaitCommit(),
                _ -> {
                    long liveBytes =
                            Math.max(0, primary.getLiveByteCount() - Math.max(priorLiveBytes, countedLiveBytes));
                    countedLiveBytes = primary.getLiveByteCount();
                    window.recordCommit(byteCount, liveBytes, primary.getQueueNanos(), !segments.isEmpty());
                    scheduleAdmission();
                },
                _ -> window.recordAbort(byteCount));
    }
}

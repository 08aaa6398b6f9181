package org.australis.dataflow.input.member;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/**
 * A member's end of one input session. It plans the messages of one round, and sends them in order as their rows are encoded and it has
 * credit. Until then it plans no others, and its cursor in the {@link ArrivalLog} falls behind.
 *
 * <p>Invariants: a {@code Progress} follows the rows that arrived before it was read, unless they were too old to push. It follows the
 * streams and fences that it depends on, and never one that was read later.
 */
final class Subscription {
    /** Spans are joined only if their origins differ by at most this fraction of the deadline. */
    private static final int ORIGIN_TOLERANCE_DIVISOR = 20;

    /** A plan ends once its input exceeds this fraction of the heap, or this multiple of the least credit of a connection. */
    private static final int PLAN_HEAP_DIVISOR = 48;

    private static final int PLAN_CREDIT_COUNT = 4;

    /** A row of constant columns has no encoded size. */
    private static final int MIN_ROW_BYTES = 32;

    /** {@code result} is null if the span is only announced. */
    private record PlannedSpan(PartitionView.LiveArrival arrival, EncodingRound.@Nullable Result result) {}

    private final Clock clock;
    private final Session session;
    private final InputRequest.Subscribe request;
    private final PartitionView view;
    private final ArrivalLog arrivals;
    private final MembershipSender membership;
    private final long maxPlannedBytes;
    private final ArrayDeque<PlannedSpan> plannedSpans = new ArrayDeque<>();
    private InputMessage.@Nullable Progress plannedProgress;
    private InputRequest.Push push = new InputRequest.Push(new StreamSet(), Timestamps.BEGINNING);

    /** The arrivals before this index preceded {@link #push}. */
    private long pushIndex;

    private long nextIndex;
    private long announcedEndIndex;
    private int knownStreamCount;
    private ArrivalLog.@Nullable Snapshot lastSnapshot;
    private boolean isDue;

    Subscription(
            Environment environment,
            Session session,
            InputRequest.Subscribe request,
            PartitionView view,
            ArrivalLog arrivals) {
        clock = environment.clock();
        maxPlannedBytes = Math.min(
                environment.capacities().heapBytes() / PLAN_HEAP_DIVISOR,
                (long) PLAN_CREDIT_COUNT * environment.capacities().creditBytes());
        this.session = session;
        this.request = request;
        this.view = view;
        this.arrivals = arrivals;
        knownStreamCount = request.knownStreamCount();
        membership = new MembershipSender(session);
    }

    PartitionId getPartition() {
        return request.partition();
    }

    /** Returns whether its deadline is too short for a wait until the next regular tick. */
    boolean isUrgent() {
        return request.isUrgent();
    }

    long getDeadlineNanos() {
        return request.maxAgeNanos();
    }

    long getNextIndex() {
        return nextIndex;
    }

    boolean isOpen() {
        return session.isOpen();
    }

    void close() {
        session.close();
        plannedSpans.clear();
        plannedProgress = null;
    }

    /** Moves the cursor back if streams are added, since their recent spans were announced without rows. */
    void setPushedStreams(InputRequest.Push newPush) {
        StreamSet oldStreams = push.streams();
        StreamSet newStreams = newPush.streams();
        if (oldStreams != null && (newStreams == null || !StreamSet.isSubset(newStreams, oldStreams))) {
            nextIndex = 0;
        }
        push = newPush;
        pushIndex = arrivals.getEndIndex();
    }

    /** Has it take part in rounds until it has planned all arrivals. */
    void markDue() {
        isDue = true;
    }

    boolean needsRound() {
        return isDue && plannedSpans.isEmpty() && plannedProgress == null && session.isWritable();
    }

    /** Plans the arrivals at the cursor, and the progress that follows them. {@link #needsRound} must hold. */
    void planChanges(List<TableEntry.Stream> catalogStreams, EncodingRound round) {
        ArrivalLog.Snapshot newest = arrivals.getNewestSnapshot();
        sendMembership(catalogStreams, newest.progress());
        boolean hasOmittedRows = nextIndex < arrivals.getFirstIndex();
        nextIndex = Math.max(nextIndex, arrivals.getFirstIndex());
        for (long byteCount = 0; nextIndex < arrivals.getEndIndex() && byteCount <= maxPlannedBytes; ) {
            long maxEndIndex = nextIndex < announcedEndIndex ? announcedEndIndex : arrivals.getEndIndex();
            ArrivalLog.Run run = arrivals.findRun(
                    nextIndex,
                    nextIndex < pushIndex ? Math.min(pushIndex, maxEndIndex) : maxEndIndex,
                    request.maxAgeNanos() / ORIGIN_TOLERANCE_DIVISOR);
            boolean isRecent = isRecent(run.arrival());
            hasOmittedRows |= !isRecent;
            byteCount += planArrival(run.arrival(), isRecent, round);
            nextIndex = run.endIndex();
            announcedEndIndex = Math.max(announcedEndIndex, nextIndex);
        }
        isDue = nextIndex < arrivals.getEndIndex();
        // Progress that overtook rows which only wait for their round would make the node fetch them too.
        ArrivalLog.Snapshot last = lastSnapshot;
        ArrivalLog.Snapshot snapshot = hasOmittedRows || last == null ? newest : arrivals.findSnapshot(nextIndex);
        if (snapshot != null && (last == null || snapshot.number() > last.number())) {
            plannedProgress = last != null && last.progress().equals(snapshot.progress()) ? null : snapshot.progress();
            lastSnapshot = snapshot;
        }
    }

    /** Sends the planned messages up to the first that lacks its rows or credit. */
    void sendPlannedMessages() {
        boolean hasOmittedRows = false;
        while (!plannedSpans.isEmpty()) {
            PlannedSpan planned = plannedSpans.getFirst();
            EncodingRound.Result result = planned.result();
            if ((result != null && !result.isDone()) || !session.isWritable()) {
                break;
            }
            plannedSpans.removeFirst();
            PartitionView.LiveArrival arrival = planned.arrival();
            EncodedRows rows = result == null ? null : result.getRows();
            if (rows != null && !isRecent(arrival)) {
                rows = null;
                hasOmittedRows = true;
            }
            session.send(new InputMessage.LiveRows(arrival.span(), arrival.originNanos(), rows)::write);
        }
        if (plannedProgress != null && (plannedSpans.isEmpty() || hasOmittedRows)) {
            session.send(plannedProgress::write);
            plannedProgress = null;
        }
    }

    /** Returns false if {@code arrival} is too old to be sent with its rows. */
    private boolean isRecent(PartitionView.LiveArrival arrival) {
        return clock.monotonicNanos() - arrival.arrivalNanos() <= request.maxAgeNanos();
    }

    private void sendMembership(List<TableEntry.Stream> catalogStreams, InputMessage.Progress progress) {
        if (catalogStreams.size() > knownStreamCount) {
            session.send(new InputMessage.CatalogStreams(
                    catalogStreams.subList(knownStreamCount, catalogStreams.size()))::write);
            knownStreamCount = catalogStreams.size();
        }
        StreamSet closedStreams = new StreamSet();
        for (StreamGroup group : progress.groups()) {
            if (group.activity() == StreamGroup.Activity.CLOSED) {
                closedStreams.or(group.streams());
            }
        }
        membership.sendAdditions(view, closedStreams);
    }

    /** Returns about the size of the input that it pushes. */
    private long planArrival(PartitionView.LiveArrival arrival, boolean isRecent, EncodingRound round) {
        StreamSpan span = arrival.span();
        boolean isRepeated = nextIndex < announcedEndIndex;
        StreamSet pushedStreams = StreamSet.EMPTY;
        if (isRecent
                && arrival.maxRowCount() <= ArrivalLog.MAX_PUSHED_ROW_COUNT
                && (nextIndex >= pushIndex || span.to() > push.from())) {
            pushedStreams =
                    StreamSet.intersectSets(span.streams(), Objects.requireNonNullElse(push.streams(), span.streams()));
        }
        if (!pushedStreams.isEmpty()) {
            StreamSpan pushedSpan = new StreamSpan(pushedStreams, span.from(), span.to());
            plannedSpans.add(new PlannedSpan(
                    arrival.withSpan(pushedSpan),
                    round.requestRows(pushedSpan, arrival.maxRowCount(), request.selection())));
        }
        if (!isRepeated && !pushedStreams.equals(span.streams())) {
            StreamSpan announcedSpan =
                    new StreamSpan(StreamSet.subtractSet(span.streams(), pushedStreams), span.from(), span.to());
            plannedSpans.add(new PlannedSpan(arrival.withSpan(announcedSpan), null));
        }
        return pushedStreams.isEmpty()
                ? 0
                : Math.max(arrival.maxByteCount(), (long) MIN_ROW_BYTES * arrival.maxRowCount());
    }
}

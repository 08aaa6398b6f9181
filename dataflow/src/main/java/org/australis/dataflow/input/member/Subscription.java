package org.australis.dataflow.input.member;

import java.util.List;
import java.util.Objects;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/** A member's end of one input session. It queues nothing: without credit, its cursor in the {@link ArrivalLog} falls behind. */
final class Subscription {
    /** Spans are joined only if their origins differ by at most this fraction of the deadline. */
    private static final int ORIGIN_TOLERANCE_DIVISOR = 20;

    private final Clock clock;
    private final Session session;
    private final InputRequest.Subscribe request;
    private final ArrivalLog arrivals;
    private final MembershipSender membership;
    private InputRequest.Push push = new InputRequest.Push(new StreamSet(), Timestamps.BEGINNING);

    /** The arrivals before this index preceded {@link #push}. */
    private long pushIndex;

    private long nextIndex;
    private long announcedEndIndex;
    private int knownStreamCount;
    private InputMessage.@Nullable Progress sentProgress;

    Subscription(Clock clock, Session session, InputRequest.Subscribe request, ArrivalLog arrivals) {
        this.clock = clock;
        this.session = session;
        this.request = request;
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

    boolean isOpen() {
        return session.isOpen();
    }

    boolean isWritable() {
        return session.isWritable();
    }

    void close() {
        session.close();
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

    void sendCatalogStreams(List<TableEntry.Stream> streams) {
        if (streams.size() > knownStreamCount) {
            session.send(new InputMessage.CatalogStreams(streams.subList(knownStreamCount, streams.size()))::write);
            knownStreamCount = streams.size();
        }
    }

    void sendChanges(PartitionView view, InputMessage.Progress progress) {
        membership.sendAdditions(
                view,
                progress.groups().stream()
                        .filter(group -> group.activity() == StreamGroup.Activity.CLOSED)
                        .map(StreamGroup::streams)
                        .reduce(new StreamSet(), StreamSet::uniteSets));
        boolean hasOmittedRows = nextIndex < arrivals.getFirstIndex();
        nextIndex = Math.max(nextIndex, arrivals.getFirstIndex());
        while (nextIndex < arrivals.getEndIndex() && session.isWritable()) {
            long maxEndIndex = nextIndex < announcedEndIndex ? announcedEndIndex : arrivals.getEndIndex();
            ArrivalLog.Run run = arrivals.findRun(
                    nextIndex,
                    nextIndex < pushIndex ? Math.min(pushIndex, maxEndIndex) : maxEndIndex,
                    request.maxAgeNanos() / ORIGIN_TOLERANCE_DIVISOR);
            hasOmittedRows |= !sendArrival(run.arrival());
            nextIndex = run.endIndex();
            announcedEndIndex = Math.max(announcedEndIndex, nextIndex);
        }
        // Progress that overtook rows which only wait for credit would make the node fetch them too.
        if ((hasOmittedRows || sentProgress == null || nextIndex == arrivals.getEndIndex())
                && !progress.equals(sentProgress)) {
            session.send(progress::write);
            sentProgress = progress;
        }
    }

    /** Returns false if the arrival was too old to be sent with its rows. */
    private boolean sendArrival(PartitionView.LiveArrival arrival) {
        StreamSpan span = arrival.span();
        boolean isRepeated = nextIndex < announcedEndIndex;

        boolean isRecent = clock.monotonicNanos() - arrival.arrivalNanos() <= request.maxAgeNanos();
        StreamSet pushedStreams = new StreamSet();
        if (isRecent && (nextIndex >= pushIndex || span.to() > push.from())) {
            pushedStreams =
                    StreamSet.intersectSets(span.streams(), Objects.requireNonNullElse(push.streams(), span.streams()));
        }
        if (!pushedStreams.isEmpty()) {
            arrivals.encodeArrival(arrival, request.selection(), pushedStreams)
                    .forEach(message -> session.send(message::write));
        }
        if (!isRepeated && !pushedStreams.equals(span.streams())) {
            StreamSpan announcedSpan =
                    new StreamSpan(StreamSet.subtractSet(span.streams(), pushedStreams), span.from(), span.to());
            session.send(new InputMessage.LiveRows(announcedSpan, arrival.originNanos(), null)::write);
        }
        return isRecent;
    }
}

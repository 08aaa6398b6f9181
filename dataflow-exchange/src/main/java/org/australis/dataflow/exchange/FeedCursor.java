package org.australis.dataflow.exchange;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.transport.session.Session;

/** Answers a fetch from a stored feed. */
public final class FeedCursor implements BacklogSender.Cursor {
    private static final int STEPS_PER_LANE_STEP = 8;

    private final Feed feed;
    private final long end;
    private final BooleanSupplier isClosed;
    private final LongPredicate isLost;
    private final Consumer<RuntimeException> failureListener;
    private long position;
    private long prefetchedEnd = Timestamps.BEGINNING;

    /** Creates a cursor on a feed that stays readable until {@code isClosed}. A read error goes to {@code failureListener}, unless the
     * feed has quarantined the span; {@code isLost} tells whether no replica has the damaged span at a time. */
    public FeedCursor(
            Feed feed,
            long from,
            long to,
            BooleanSupplier isClosed,
            LongPredicate isLost,
            Consumer<RuntimeException> failureListener) {
        this.isClosed = isClosed;
        this.isLost = isLost;
        this.failureListener = failureListener;
        this.feed = feed;
        position = from;
        end = to;
    }

    @Override
    public void prefetch(Runnable callback) {
        feed.prefetch(position, time -> {
            prefetchedEnd = time;
            callback.run();
        });
    }

    @Override
    public boolean sendNext(Session session) {
        while (sendStep(session)) {
            if (position >= prefetchedEnd || !session.isWritable()) {
                return true;
            }
        }
        return false;
    }

    /** Returns false after the last message. */
    private boolean sendStep(Session session) {
        if (isClosed.getAsBoolean()) {
            session.close();
            return false;
        }
        if (position >= end) {
            session.send(new FeedMessage.FetchDone()::write);
            return false;
        }
        if (position < feed.getRetainedFrom()) {
            session.send(new FeedMessage.Trimmed(feed.getRetainedFrom(), true)::write);
            return false;
        }
        long stepEnd = end;
        try {
            stepEnd = feed.findStepEnd(position, end, Math.ceilDiv(feed.getStepRowCount(), STEPS_PER_LANE_STEP));
            for (Segment segment : feed.read(position, stepEnd)) {
                session.send(new FeedMessage.Data(segment, OriginTimeline.NO_ORIGIN, true)::write);
            }
        } catch (AustralisException | UncheckedIOException exception) {
            List<Span> damage = feed.findDamagedSpans(position, stepEnd);
            if (damage.isEmpty()) {
                session.close();
                failureListener.accept(exception);
            } else if (damage.getFirst().from() == position) {
                session.send(new FeedMessage.Damaged(damage.getFirst().to(), isLost.test(position))::write);
            } else {
                // Another block serves the start of the step. The next step ends with it.
                prefetchedEnd = position;
                return true;
            }
            return false;
        }
        position = stepEnd;
        return true;
    }
}

package org.australis.dataflow.exchange;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.LabelCodec;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.transport.session.Session;

/** Answers a fetch from a stored feed. */
public final class FeedCursor implements BacklogSender.Cursor {
    private static final int STEPS_PER_LANE_STEP = 8;

    private final Feed feed;
    private final LabelCodec labels = new LabelCodec();
    private final long end;
    private final Function<Segment, List<Segment>> labeler;
    private final BooleanSupplier isClosed;
    private final LongUnaryOperator lostEndFinder;
    private final Consumer<RuntimeException> failureListener;
    private long position;
    private long prefetchedEnd = Timestamps.BEGINNING;

    /** Creates a cursor on a feed that stays readable until {@code isClosed}. A read error goes to {@code failureListener}, unless the
     * feed has quarantined the span; {@code lostEndFinder} maps a damaged time to the end of its lost span, or to itself if it is not lost.
     * {@code labeler} maps a stored segment to those that are sent. */
    public FeedCursor(
            Feed feed,
            long from,
            long to,
            Function<Segment, List<Segment>> labeler,
            BooleanSupplier isClosed,
            LongUnaryOperator lostEndFinder,
            Consumer<RuntimeException> failureListener) {
        this.labeler = labeler;
        this.isClosed = isClosed;
        this.lostEndFinder = lostEndFinder;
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
                for (Segment part : labeler.apply(segment)) {
                    session.send(writer -> new FeedMessage.Data(part, OriginTimeline.NO_ORIGIN).write(writer, labels));
                }
            }
        } catch (AustralisException | UncheckedIOException exception) {
            List<Span> damage = feed.findDamagedSpans(position, stepEnd);
            if (damage.isEmpty()) {
                session.close();
                failureListener.accept(exception);
            } else if (damage.getFirst().from() == position) {
                long lostEnd = lostEndFinder.applyAsLong(position);
                boolean isLost = lostEnd > position;
                session.send(new FeedMessage.Damaged(
                        isLost ? lostEnd : damage.getFirst().to(), isLost)::write);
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

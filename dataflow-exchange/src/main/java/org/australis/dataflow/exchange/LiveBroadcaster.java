package org.australis.dataflow.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.LabelCodec;
import org.australis.dataflow.feed.LineageReset;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/**
 * Pushes one feed's live segments to its subscribers. A short history lets a subscriber that connects or regains credit
 * continue without a gap. One that falls further behind skips segments, so it delays no one and holds no memory.
 */
public final class LiveBroadcaster {
    private static final long HISTORY_NANOS = 3 * Timestamps.SECOND;
    private static final long HISTORY_BYTES = 512 << 10;
    private static final int CONFIRMATION_BYTES = 96;

    /** {@code revisesOldOutput} is whether it revises output that has left the history, and so is past its bound. */
    private record Entry(FeedMessage message, long end, long publishNanos, int byteCount, boolean revisesOldOutput) {}

    private static final class Subscriber {
        final Session session;
        final long from;
        final LabelCodec labels = new LabelCodec();
        /** The sequence numbers of the revisions of old output that wait until no other entry does. */
        final ArrayDeque<Long> deferredSequences = new ArrayDeque<>();

        long nextSequence;
        boolean skippedSegments = true;
        boolean needsProgress = true;
        /** Whether it has fallen behind the history since its last progress message. */
        boolean isOverrun;

        @Nullable
        LineageReset requestedReset;

        Subscriber(Session session, long from, long nextSequence) {
            this.session = session;
            this.from = from;
            this.nextSequence = nextSequence;
        }
    }

    private final Endpoint endpoint;
    private final Map<Session, Subscriber> subscribers = new LinkedHashMap<>();
    private final ArrayList<Entry> history = new ArrayList<>();
    private long firstSequence;
    private long historyBytes;
    /** The end of the newest entry that has left the history. */
    private long expiredEnd = Timestamps.BEGINNING;

    private long stableFrontier;
    private long liveFrontier;
    private boolean pushedLastStableSegment = true;
    private List<MissingInput> stalledOn = List.of();
    private @Nullable StopReason failure;
    private long replacementBoundary = Timestamps.END;
    private int absentWeight = FeedMessage.Progress.NO_SEGMENT;
    private boolean isBusy;
    private boolean progressScheduled;
    private Runnable resetListener = () -> {};

    public LiveBroadcaster(Endpoint endpoint, long stableFrontier) {
        this.endpoint = endpoint;
        this.stableFrontier = stableFrontier;
        liveFrontier = stableFrontier;
    }

    public boolean hasSubscribers() {
        return !subscribers.isEmpty();
    }

    public void addSubscriber(Session session, long from) {
        expireHistory();
        subscribers.put(session, new Subscriber(session, from, firstSequence));
        onWritable(session);
    }

    public void removeSubscriber(Session session) {
        subscribers.remove(session);
    }

    /** {@code listener} runs after each {@link #recordResetRequest}. */
    public void setResetListener(Runnable listener) {
        resetListener = listener;
    }

    public void recordResetRequest(Session session, @Nullable LineageReset reset) {
        Subscriber subscriber = subscribers.get(session);
        if (subscriber != null) {
            subscriber.requestedReset = reset;
            resetListener.run();
        }
    }

    /** Returns the latest requested reset, or null if some subscriber needs none, and so would lose its history for nothing. */
    public @Nullable LineageReset findUnanimousReset() {
        LineageReset latest = null;
        for (Subscriber subscriber : subscribers.values()) {
            if (subscriber.requestedReset == null) {
                return null;
            }
            latest = LineageReset.selectLater(latest, subscriber.requestedReset);
        }
        return latest;
    }

    public void onWritable(Session session) {
        Subscriber subscriber = subscribers.get(session);
        if (subscriber != null) {
            sendPending(subscriber);
        }
    }

    /** Pushes a segment, unless it is stable backlog, which is only announced. */
    public void publish(Segment segment, long originNanos, boolean isRevision) {
        if (!segment.isStable() || selectForPush(segment, originNanos)) {
            pushSegment(segment, originNanos, isRevision);
        } else {
            announceStableFrontier(segment.to());
        }
    }

    /** Returns false if the next stable segment is backlog. Each stable segment must be passed once, in order. */
    public boolean selectForPush(Segment segment, long originNanos) {
        pushedLastStableSegment = originNanos != OriginTimeline.NO_ORIGIN
                || (pushedLastStableSegment && (segment.getRowCount() == 0 || segment.to() == Timestamps.END));
        return pushedLastStableSegment;
    }

    public void pushSegment(Segment segment, long originNanos, boolean isRevision) {
        if (segment.isStable()) {
            stableFrontier = Math.max(stableFrontier, segment.to());
        }
        if (segment.to() > liveFrontier) {
            liveFrontier = segment.to();
            setAbsentWeight(MissingInputs.weighAbsentInput(segment.missing()));
        }
        pushMessage(
                new FeedMessage.Data(segment.loadIntoMemory(), originNanos, isRevision),
                segment.to(),
                segment.estimateBytes());
    }

    /** Pushes the span from the stable frontier to {@code frontier} as stable and without rows, which saves its fetch. */
    public void publishEmptySpan(long frontier) {
        if (frontier > stableFrontier) {
            pushedLastStableSegment = true;
            publish(Segment.create(stableFrontier, frontier, Batch.EMPTY, List.of()), OriginTimeline.NO_ORIGIN, false);
        }
    }

    public long getLiveFrontier() {
        return liveFrontier;
    }

    public long getStableFrontier() {
        return stableFrontier;
    }

    /** Declares that the tentative segments of a span are stable, and with them everything before it. */
    public void publishConfirmation(Span span, long digest) {
        stableFrontier = Math.max(stableFrontier, span.to());
        pushMessage(new FeedMessage.Confirm(span, digest), span.to(), CONFIRMATION_BYTES);
    }

    private void pushMessage(FeedMessage message, long end, int byteCount) {
        expireHistory();
        boolean revisesOldOutput = message instanceof FeedMessage.Data data && data.isRevision() && end <= expiredEnd;
        history.add(new Entry(message, end, endpoint.monotonicNanos(), byteCount, revisesOldOutput));
        historyBytes += byteCount;
        sendToAll();
        if (byteCount > HISTORY_BYTES) {
            // Otherwise a feed that falls silent would hold the segment until its next one.
            endpoint.scheduler().schedule(endpoint.timeouts().failureTimeoutNanos(), this::expireHistory);
        }
    }

    /** Declares that everything before {@code frontier} can be fetched as stable. */
    public void announceStableFrontier(long frontier) {
        if (frontier > stableFrontier) {
            stableFrontier = frontier;
            liveFrontier = Math.max(liveFrontier, frontier);
            scheduleProgress();
        }
    }

    /** Declares that a failed producer cannot serve its announced output from {@code frontier} on, so that no consumer waits for it. */
    public void limitStableFrontier(long frontier) {
        if (frontier < stableFrontier) {
            stableFrontier = frontier;
            scheduleProgress();
        }
    }

    /** Declares that no input reaches the producer or, with an empty list, that some does. */
    public void setStalledOn(List<MissingInput> unreachableInput) {
        if (!stalledOn.equals(unreachableInput)) {
            stalledOn = unreachableInput;
            scheduleProgress();
        }
    }

    /** Declares whether output is late for lack of processing time, so that consumers wait for it. */
    public void setBusy(boolean newIsBusy) {
        if (isBusy != newIsBusy) {
            isBusy = newIsBusy;
            scheduleProgress();
        }
    }

    /** Declares where a later version of the query takes over. {@code Timestamps.END} means that none does. */
    public void announceReplacement(long boundary) {
        if (boundary != replacementBoundary) {
            replacementBoundary = boundary;
            scheduleProgress();
        }
    }

    /** Declares why the producer has stopped or, with {@link StopReason#NONE}, that it has not. */
    public void announceFailure(StopReason reason) {
        if (!reason.equals(Objects.requireNonNullElse(failure, StopReason.NONE))) {
            failure = reason;
            scheduleProgress();
        }
    }

    /** Closes the sessions. Their consumers subscribe again. */
    public void close() {
        subscribers.keySet().forEach(Session::close);
        subscribers.clear();
    }

    /** The other subscribers see it in the segment. */
    private void setAbsentWeight(int weight) {
        if (weight != absentWeight) {
            absentWeight = weight;
            subscribers.values().forEach(subscriber -> subscriber.needsProgress |= subscriber.from == Timestamps.END);
        }
    }

    private void scheduleProgress() {
        subscribers.values().forEach(subscriber -> subscriber.needsProgress = true);
        if (!progressScheduled) {
            progressScheduled = true;
            endpoint.scheduler().execute(() -> {
                progressScheduled = false;
                sendToAll();
            });
        }
    }

    private void sendToAll() {
        for (Subscriber subscriber : subscribers.values()) {
            sendPending(subscriber);
        }
    }

    private void sendPending(Subscriber subscriber) {
        Session session = subscriber.session;
        if (Objects.requireNonNullElse(subscriber.deferredSequences.peek(), subscriber.nextSequence) < firstSequence) {
            subscriber.deferredSequences.removeIf(sequence -> sequence < firstSequence);
            subscriber.nextSequence = Math.max(subscriber.nextSequence, firstSequence);
            subscriber.isOverrun = true;
            subscriber.skippedSegments = true;
            subscriber.needsProgress = true;
        }
        // A saturated connection never reaches the end of the history, but the consumer needs the stable frontier to
        // end the overload.
        if (subscriber.isOverrun) {
            sendDueProgress(subscriber);
        }
        while (session.isWritable() && subscriber.nextSequence < firstSequence + history.size()) {
            Entry entry = history.get((int) (subscriber.nextSequence++ - firstSequence));
            if (entry.end() > subscriber.from && entry.revisesOldOutput()) {
                subscriber.deferredSequences.add(subscriber.nextSequence - 1);
            } else if (entry.end() > subscriber.from) {
                sendEntry(subscriber, entry);
            }
        }
        sendDueProgress(subscriber);
        while (session.isWritable() && !subscriber.deferredSequences.isEmpty()) {
            Entry entry = history.get((int) (subscriber.deferredSequences.remove() - firstSequence));
            // The consumer has learned the stable frontier, and fetches what it could not confirm.
            if (entry.end() > stableFrontier) {
                sendEntry(subscriber, entry);
            }
        }
    }

    private void sendDueProgress(Subscriber subscriber) {
        Session session = subscriber.session;
        if (subscriber.needsProgress && session.isWritable()) {
            session.send(new FeedMessage.Progress(
                    stableFrontier,
                    liveFrontier,
                    stalledOn,
                    subscriber.skippedSegments && subscriber.from != Timestamps.END,
                    absentWeight,
                    isBusy)::write);
            subscriber.needsProgress = false;
            subscriber.skippedSegments = false;
            subscriber.isOverrun = false;
            if (replacementBoundary != Timestamps.END) {
                session.send(new FeedMessage.Replaced(replacementBoundary)::write);
            }
            if (failure != null) {
                session.send(new FeedMessage.Failed(failure)::write);
            }
        }
    }

    private static void sendEntry(Subscriber subscriber, Entry entry) {
        subscriber.session.send(writer -> entry.message().write(writer, subscriber.labels));
    }

    private void expireHistory() {
        long oldestNanos = endpoint.monotonicNanos() - HISTORY_NANOS;
        while (!history.isEmpty()
                && (historyBytes > HISTORY_BYTES || history.getFirst().publishNanos() < oldestNanos)) {
            expiredEnd = Math.max(expiredEnd, history.getFirst().end());
            historyBytes -= history.removeFirst().byteCount();
            firstSequence++;
        }
    }
}

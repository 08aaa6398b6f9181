package org.australis.dataflow.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Timeouts;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.LabelCodec;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.protocol.feed.MissingInput;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/**
 * Pushes one feed's live segments to its subscribers. A short history lets a subscriber that connects or regains credit
 * continue without a gap. One that falls further behind skips segments, so it delays no one and holds no memory. Segments that
 * extend the output are sent before the later versions and confirmations of earlier spans.
 */
public final class LiveBroadcaster {
    /** Input is announced only if it leads the output by more than {@code max_delay} divided by this. */
    public static final int MIN_LEAD_DIVISOR = 8;

    /** The input of a healthy stage leads its output by less than this. */
    private static final long HEALTHY_LEAD_NANOS = 375 * Timestamps.MILLISECOND;

    private static final long HISTORY_BYTES = 512 << 10;

    /** The histories of a node may hold this fraction of its heap. Beyond it, each keeps only {@link #MIN_HISTORY_BYTES}. */
    public static final int QUOTA_DIVISOR = 8;

    private static final long MIN_HISTORY_BYTES = 4 << 10;
    private static final int CONFIRMATION_BYTES = 96;

    /** {@code message} yields null if the collector has reclaimed a large segment, whose {@code retainedBytes} are 0. */
    private record Entry(
            Supplier<@Nullable FeedMessage> message,
            long end,
            long publishNanos,
            int byteCount,
            int retainedBytes,
            boolean extendsOutput) {}

    private static final class Subscriber {
        final Session session;
        final long from;
        final LabelCodec labels = new LabelCodec();
        /** The sequence numbers of the entries that wait until none that extends the output does. */
        final ArrayDeque<Long> deferredSequences = new ArrayDeque<>();

        long nextSequence;
        long announcedOriginNanos = OriginTimeline.NO_ORIGIN;
        boolean skippedSegments = true;
        boolean needsStatus = true;
        /** Whether it has fallen behind the history since its last status. */
        boolean isOverrun;

        Subscriber(Session session, long from, long nextSequence) {
            this.session = session;
            this.from = from;
            this.nextSequence = nextSequence;
        }
    }

    private final Endpoint endpoint;
    private final Map<Session, Subscriber> subscribers = new LinkedHashMap<>();
    private final ArrayList<Entry> history = new ArrayList<>();
    private final HeapBudget.Account account;
    private final long maxHoldNanos;
    /** Consecutive segments without rows that have not been sent. */
    private FeedMessage.@Nullable Data heldData;

    private long holdEndNanos;
    private Label newestLabel = Label.STABLE;
    private long firstSequence;
    private long historyBytes;

    private long stableFrontier;
    private long liveFrontier;
    private boolean pushedLastStableSegment = true;
    private List<MissingInput> stalledOn = List.of();
    private @Nullable StopReason failure;
    private long replacementBoundary = Timestamps.END;
    private boolean isBehind;
    private long inputOriginNanos = OriginTimeline.NO_ORIGIN;
    private long outputOriginNanos = OriginTimeline.NO_ORIGIN;
    private boolean isStatusScheduled;

    /** Recent segments without rows are joined into one for at most {@code maxHoldNanos}. */
    public LiveBroadcaster(Endpoint endpoint, long stableFrontier, long maxHoldNanos) {
        this.maxHoldNanos = maxHoldNanos;
        this.endpoint = endpoint;
        account = endpoint.heap().openAccount(HeapBudget.Holder.FEED_HISTORY);
        this.stableFrontier = stableFrontier;
        liveFrontier = stableFrontier;
    }

    /** Returns the {@code maxHoldNanos} of a query's result. A subscriber can wait for up to two polls, within a sixth of the bound. */
    public static long computeSubscriberHoldNanos(Timeouts timeouts, long maxDelayNanos) {
        long periodNanos = timeouts.retryIntervalNanos();
        return Math.min(2, maxDelayNanos / 6 / periodNanos) * periodNanos;
    }

    public void addSubscriber(Session session, long from) {
        pushHeldData();
        expireHistory();
        Subscriber subscriber = new Subscriber(session, from, firstSequence);
        subscribers.put(session, subscriber);
        sendPending(subscriber);
    }

    public boolean hasSubscribers() {
        return !subscribers.isEmpty();
    }

    public void removeSubscriber(Session session) {
        subscribers.remove(session);
    }

    public void onWritable(Session session) {
        Subscriber subscriber = subscribers.get(session);
        if (subscriber != null) {
            announceDelayedInput(subscriber);
            sendPending(subscriber);
        }
    }

    /** Returns false if the next stable segment is backlog. Each stable segment must be passed once, in order. */
    public boolean selectForPush(Segment segment, long originNanos) {
        pushedLastStableSegment = originNanos != OriginTimeline.NO_ORIGIN
                || (pushedLastStableSegment && (segment.getRowCount() == 0 || segment.to() == Timestamps.END));
        return pushedLastStableSegment;
    }

    public void pushSegment(Segment segment, long originNanos) {
        if (segment.isStable()) {
            stableFrontier = Math.max(stableFrontier, segment.to());
        }
        outputOriginNanos = Math.max(outputOriginNanos, originNanos);
        boolean extendsOutput = segment.to() > liveFrontier;
        liveFrontier = Math.max(liveFrontier, segment.to());
        boolean hasNewLabel = !segment.getLabel().equals(newestLabel);
        newestLabel = extendsOutput ? segment.getLabel() : newestLabel;
        long now = endpoint.monotonicNanos();
        if (!extendsOutput
                || segment.getRowCount() > 0
                || hasNewLabel
                || maxHoldNanos == 0
                || originNanos < now - 2 * maxHoldNanos) {
            pushHeldData();
            pushData(new FeedMessage.Data(segment.loadIntoMemory(), originNanos), extendsOutput);
            return;
        }
        Segment joined = heldData == null ? null : heldData.segment().tryExtend(segment);
        if (joined == null) {
            pushHeldData();
            holdEndNanos = now + maxHoldNanos;
        }
        heldData = new FeedMessage.Data(Objects.requireNonNullElse(joined, segment), originNanos);
    }

    /** Sends the segments without rows that cannot wait until {@code nextPollNanos}, and frees memory that others need. */
    public void poll(long nextPollNanos) {
        enforceMemoryQuota();
        if (nextPollNanos > holdEndNanos) {
            pushHeldData();
        }
    }

    private void pushHeldData() {
        FeedMessage.Data data = heldData;
        if (data != null) {
            heldData = null;
            pushData(data, true);
        }
    }

    private void pushData(FeedMessage.Data data, boolean extendsOutput) {
        Supplier<@Nullable Segment> reference = data.segment().createReclaimableReference();
        long originNanos = data.originNanos();
        pushMessage(
                () -> {
                    Segment segment = reference.get();
                    return segment == null ? null : new FeedMessage.Data(segment, originNanos);
                },
                data.segment().to(),
                data.segment().estimateBytes(),
                data.segment().isLarge() ? 0 : data.segment().estimateBytes(),
                extendsOutput);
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
        pushHeldData();
        pushMessage(
                () -> new FeedMessage.Confirm(span, digest), span.to(), CONFIRMATION_BYTES, CONFIRMATION_BYTES, false);
    }

    private void pushMessage(
            Supplier<@Nullable FeedMessage> message,
            long end,
            int byteCount,
            int retainedBytes,
            boolean extendsOutput) {
        expireHistory();
        history.add(new Entry(message, end, endpoint.monotonicNanos(), byteCount, retainedBytes, extendsOutput));
        historyBytes += byteCount;
        account.addBytes(retainedBytes);
        sendToAll();
        enforceMemoryQuota();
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
            scheduleStatus();
        }
    }

    /** Declares that no input reaches the producer or, with an empty list, that some does. */
    public void setStalledOn(List<MissingInput> unreachableInput) {
        if (!stalledOn.equals(unreachableInput)) {
            stalledOn = unreachableInput;
            scheduleStatus();
        }
    }

    public void setBehind(boolean newIsBehind) {
        if (isBehind != newIsBehind) {
            isBehind = newIsBehind;
            scheduleStatus();
        }
    }

    /** Tells the subscribers of input that is much newer than all output, so that they do not take a delay for a stall. */
    public void announceInput(long originNanos, long maxDelayNanos) {
        // The small delays of many stages add up, so a stage whose output is old reports a smaller lead.
        boolean isOutputOld = outputOriginNanos < endpoint.monotonicNanos() - maxDelayNanos / 2;
        long minLeadNanos = maxDelayNanos / MIN_LEAD_DIVISOR;
        long leadNanos = isOutputOld ? minLeadNanos : Math.clamp(HEALTHY_LEAD_NANOS, minLeadNanos, maxDelayNanos / 3);
        if (originNanos > outputOriginNanos + leadNanos && originNanos > inputOriginNanos + minLeadNanos) {
            inputOriginNanos = originNanos;
            scheduleStatus();
        }
    }

    /** Declares where a later version of the query takes over. {@code Timestamps.END} means that none does. */
    public void announceReplacement(long boundary) {
        if (boundary != replacementBoundary) {
            replacementBoundary = boundary;
            scheduleStatus();
        }
    }

    /** Declares why the producer has stopped or, with {@link StopReason#NONE}, that it has not. */
    public void announceFailure(StopReason reason) {
        if (!reason.equals(Objects.requireNonNullElse(failure, StopReason.NONE))) {
            failure = reason;
            scheduleStatus();
        }
    }

    /** Closes the sessions. Their consumers subscribe again. */
    public void close() {
        subscribers.keySet().forEach(Session::close);
        subscribers.clear();
        heldData = null;
        while (!history.isEmpty()) {
            removeOldestEntry();
        }
    }

    private void scheduleStatus() {
        pushHeldData();
        subscribers.values().forEach(subscriber -> subscriber.needsStatus = true);
        if (!isStatusScheduled) {
            isStatusScheduled = true;
            endpoint.scheduler().execute(() -> {
                isStatusScheduled = false;
                sendToAll();
            });
        }
    }

    private void sendToAll() {
        for (Subscriber subscriber : subscribers.values()) {
            sendPending(subscriber);
        }
    }

    /** A subscriber whose connection is saturated would otherwise take the age of its output for a stall. */
    private void announceDelayedInput(Subscriber subscriber) {
        long index = subscriber.nextSequence - firstSequence;
        long originNanos = Math.max(inputOriginNanos, outputOriginNanos);
        if (index >= 0
                && index < history.size()
                && endpoint.monotonicNanos() - history.get((int) index).publishNanos() > HEALTHY_LEAD_NANOS
                && originNanos > subscriber.announcedOriginNanos) {
            subscriber.announcedOriginNanos = originNanos;
            subscriber.session.send(new FeedMessage.InputOrigin(originNanos)::write);
        }
    }

    private void sendPending(Subscriber subscriber) {
        Session session = subscriber.session;
        if (Objects.requireNonNullElse(subscriber.deferredSequences.peek(), subscriber.nextSequence) < firstSequence) {
            subscriber.deferredSequences.removeIf(sequence -> sequence < firstSequence);
            subscriber.nextSequence = Math.max(subscriber.nextSequence, firstSequence);
            subscriber.isOverrun = true;
            subscriber.skippedSegments = true;
            subscriber.needsStatus = true;
        }
        // A saturated connection never reaches the end of the history, but the consumer needs the stable frontier to
        // end the overload.
        if (subscriber.isOverrun) {
            sendDueStatus(subscriber);
        }
        while (session.isWritable() && subscriber.nextSequence < firstSequence + history.size()) {
            Entry entry = history.get((int) (subscriber.nextSequence++ - firstSequence));
            if (entry.end() > subscriber.from && !entry.extendsOutput()) {
                subscriber.deferredSequences.add(subscriber.nextSequence - 1);
            } else if (entry.end() > subscriber.from) {
                sendEntry(subscriber, entry);
            }
        }
        while (session.isWritable() && !subscriber.deferredSequences.isEmpty()) {
            sendEntry(subscriber, history.get((int) (subscriber.deferredSequences.remove() - firstSequence)));
        }
        sendDueStatus(subscriber);
    }

    private void sendDueStatus(Subscriber subscriber) {
        Session session = subscriber.session;
        if (subscriber.needsStatus && session.isWritable()) {
            session.send(
                    new FeedMessage.Status(
                            stableFrontier,
                            liveFrontier,
                            stalledOn,
                            inputOriginNanos,
                            isBehind,
                            subscriber.skippedSegments)::write);
            subscriber.needsStatus = false;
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

    private void expireHistory() {
        long oldestNanos = endpoint.monotonicNanos() - endpoint.timeouts().sessionTimeoutNanos();
        while (!history.isEmpty()
                && (historyBytes > HISTORY_BYTES || history.getFirst().publishNanos() < oldestNanos)) {
            removeOldestEntry();
        }
    }

    private void enforceMemoryQuota() {
        while (account.getBytes() > MIN_HISTORY_BYTES && account.isHolderOverQuota(QUOTA_DIVISOR)) {
            removeOldestEntry();
        }
    }

    private void removeOldestEntry() {
        Entry entry = history.removeFirst();
        historyBytes -= entry.byteCount();
        account.addBytes(-entry.retainedBytes());
        firstSequence++;
    }

    private static void sendEntry(Subscriber subscriber, Entry entry) {
        FeedMessage message = entry.message().get();
        if (message == null) {
            subscriber.skippedSegments = true;
            subscriber.needsStatus = true;
        } else {
            subscriber.session.send(writer -> message.write(writer, subscriber.labels));
        }
    }
}

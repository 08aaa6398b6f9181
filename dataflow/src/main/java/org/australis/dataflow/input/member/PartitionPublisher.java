package org.australis.dataflow.input.member;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.ingest.PartitionView;
import org.australis.transport.session.Session;

/**
 * The subscriptions to one partition. It closes all of them when the member discards readable rows, so a committed frontier never
 * follows other content than was committed in the same session.
 *
 * <p>It sends to all of them when its committed frontier reaches a multiple of the heartbeat interval in event time, since the steps
 * of heads and most windows end there. Without such a commit, it sends after one interval.
 *
 * <p>The subscriptions send in {@linkplain EncodingRound rounds}, of which one runs at a time. So a slow round makes the next one larger.
 */
final class PartitionPublisher implements PartitionView.Observer {
    /** A commit that is further behind the last live arrival is backlog, and waits for a tick. */
    private static final int MAX_LIVE_LAG_CELL_COUNT = 10;

    /** A longer deadline counts as this one, which bounds the wait of stable output for the last cell of a stream that stops. */
    private static final long MAX_DEADLINE_NANOS = 15 * Timestamps.SECOND;

    private final Environment environment;
    private final Clock clock;
    private final Scheduler scheduler;
    private final long intervalNanos;
    private final PartitionView view;
    private final Supplier<List<TableEntry.Stream>> catalogStreams;
    private final Runnable urgentChangeListener;
    private final BoundaryRounder rounder;
    private final ArrivalLog arrivals;
    private final ProgressReader progressReader;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private long arrivalCellIndex = Long.MIN_VALUE;
    private long sentCellIndex = Long.MIN_VALUE;
    private long nextTickNanos = Long.MIN_VALUE;
    private long nextCommitSendNanos = Long.MIN_VALUE;
    private int slowestStream;
    private boolean hasUrgentSubscription;
    private boolean isCommitCheckQueued;

    /** Whether the next round begins by reading the new arrivals and the progress. Otherwise it only serves subscriptions that are behind. */
    private boolean needsSnapshot;

    private boolean isRoundRunning;
    private boolean isClosed;

    PartitionPublisher(
            Environment environment,
            PartitionView view,
            Supplier<List<TableEntry.Stream>> catalogStreams,
            Runnable urgentChangeListener) {
        this.environment = environment;
        clock = environment.clock();
        scheduler = environment.scheduler();
        intervalNanos = environment.timeouts().heartbeatIntervalNanos();
        this.view = view;
        this.catalogStreams = catalogStreams;
        this.urgentChangeListener = urgentChangeListener;
        TimeGrid grid = new TimeGrid(intervalNanos, 0);
        rounder = new BoundaryRounder(view, grid);
        arrivals = new ArrivalLog();
        progressReader = new ProgressReader(view, grid);
    }

    boolean isObserving(PartitionView currentView) {
        return !isClosed && view.equals(currentView);
    }

    Subscription addSubscription(Session session, InputRequest.Subscribe request) {
        subscriptions.add(new Subscription(environment, session, request, view, arrivals));
        hasUrgentSubscription |= request.isUrgent();
        return subscriptions.getLast();
    }

    /** Sends what has changed to those subscriptions that satisfy {@code condition}, as soon as they have credit. */
    void sendChanges(Predicate<Subscription> condition) {
        for (Subscription subscription : subscriptions) {
            if (condition.test(subscription)) {
                subscription.markDue();
                needsSnapshot = true;
            }
        }
        runRound();
    }

    /** Continues a subscription that has lacked credit. */
    void resumeSubscription(Subscription subscription) {
        subscription.sendPlannedMessages();
        if (subscription.needsRound()) {
            runRound();
        }
    }

    private void runRound() {
        if (isRoundRunning || isClosed) {
            return;
        }
        if (needsSnapshot) {
            needsSnapshot = false;
            takeSnapshot();
        }
        EncodingRound round = new EncodingRound(environment, view);
        List<TableEntry.Stream> streams = catalogStreams.get();
        for (Subscription subscription : subscriptions) {
            if (subscription.needsRound()) {
                subscription.planChanges(streams, round);
            }
        }
        isRoundRunning = true;
        CompletableFuture<?> completion = round.encodeRequests(this::sendPlannedMessages);
        sendPlannedMessages();
        Futures.addCallbacks(completion, _ -> endRound(), _ -> close());
    }

    private void takeSnapshot() {
        long now = clock.monotonicNanos();
        long inputNanos = now - scheduler.getNetworkLagNanos();
        long deadlineNanos = findMinDeadlineNanos();
        arrivals.removeExpired(now);
        rounder.publishSpans(inputNanos, deadlineNanos, arrivals::addArrival);
        arrivals.sealArrivals(
                progressReader.readProgress(inputNanos, deadlineNanos),
                subscriptions.stream()
                        .mapToLong(Subscription::getNextIndex)
                        .min()
                        .orElse(0));
    }

    private void sendPlannedMessages() {
        subscriptions.forEach(Subscription::sendPlannedMessages);
    }

    private void endRound() {
        isRoundRunning = false;
        if (needsSnapshot || subscriptions.stream().anyMatch(Subscription::needsRound)) {
            scheduler.execute(this::runRound);
        }
    }

    private long findMinDeadlineNanos() {
        return subscriptions.stream().mapToLong(Subscription::getDeadlineNanos).reduce(MAX_DEADLINE_NANOS, Math::min);
    }

    /** Call it twice per heartbeat interval. */
    void runTick() {
        if (clock.monotonicNanos() >= nextTickNanos) {
            // The next but one tick sends again, even if this one is late.
            nextTickNanos = clock.monotonicNanos() + intervalNanos * 3 / 4;
            sendToAll();
        }
    }

    private void sendIfCellIsCommitted() {
        isCommitCheckQueued = false;
        if (isSlowestStreamUnchanged()) {
            return;
        }
        long now = clock.monotonicNanos();
        long cellIndex = findCommittedCellIndex();
        boolean isLive = cellIndex <= arrivalCellIndex && cellIndex >= arrivalCellIndex - MAX_LIVE_LAG_CELL_COUNT;
        if (isLive && cellIndex > sentCellIndex && now >= nextCommitSendNanos) {
            // Event time can advance much faster than the clock.
            nextCommitSendNanos = now + intervalNanos / 2;
            nextTickNanos = now + intervalNanos;
            sendToAll();
        }
    }

    /** Also updates {@link #slowestStream}. */
    private long findCommittedCellIndex() {
        long minFrontier = Timestamps.END;
        for (int index = 0; index < view.getStreams().size(); index = view.findEqualStreamsEnd(index)) {
            long frontier = view.getStreams().get(index).getCommittedFrontier();
            if (frontier < minFrontier) {
                minFrontier = frontier;
                slowestStream = index;
            }
        }
        return Math.floorDiv(minFrontier, intervalNanos);
    }

    /** Returns whether the stream that was the slowest at the last pass over all streams has committed no further cell. */
    private boolean isSlowestStreamUnchanged() {
        return slowestStream < view.getStreams().size()
                && Math.floorDiv(view.getStreams().get(slowestStream).getCommittedFrontier(), intervalNanos)
                        <= sentCellIndex;
    }

    private void sendToAll() {
        sentCellIndex = findCommittedCellIndex();
        sendChanges(_ -> true);
    }

    boolean closeIfUnused() {
        subscriptions.removeIf(subscription -> !subscription.isOpen());
        hasUrgentSubscription = subscriptions.stream().anyMatch(Subscription::isUrgent);
        if (subscriptions.isEmpty()) {
            close();
        }
        return isClosed;
    }

    void close() {
        isClosed = true;
        view.removeObserver(this);
        subscriptions.forEach(Subscription::close);
        subscriptions.clear();
    }

    @Override
    public void onArrival(PartitionView.LiveArrival arrival) {
        rounder.addArrival(arrival);
        arrivalCellIndex = Math.floorDiv(arrival.span().to(), intervalNanos);
        notifyUrgentChange();
    }

    @Override
    public void onCommit() {
        if (!isCommitCheckQueued) {
            isCommitCheckQueued = true;
            scheduler.execute(this::sendIfCellIsCommitted);
        }
        notifyUrgentChange();
    }

    private void notifyUrgentChange() {
        if (hasUrgentSubscription) {
            urgentChangeListener.run();
        }
    }

    @Override
    public void onDiscard() {
        close();
    }
}

package org.australis.simulation.lifecycle;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.workload.Row;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** One subscription. It checks the order of its events, and adds the stable ones to a {@link DeliveredRecord}. */
final class RecordSubscriber implements QueryListener {
    private static final Pattern GAP = Pattern.compile("has a gap.*(?:stopped before|retained from) ([^; ]+)");

    private final DeliveredRecord record;
    private final QuerySubscription subscription;
    private final Consumer<RecordSubscriber> failureListener;
    private final SpanSet tentativeSpans = new SpanSet();
    private AdminMethods.@Nullable QueryDescription description;
    private long start = Timestamps.END;
    private long frontier;
    private String failure = "";

    RecordSubscriber(Endpoint endpoint, DeliveredRecord record, long from, Consumer<RecordSubscriber> failureListener) {
        this.record = record;
        this.failureListener = failureListener;
        frontier = from;
        subscription = new QuerySubscription(endpoint, record.getQueryName(), from, this);
    }

    QuerySubscription getSubscription() {
        return subscription;
    }

    /** Returns the start of the first stable event, or {@code Timestamps.END}. */
    long getStart() {
        return start;
    }

    long getFrontier() {
        return frontier;
    }

    /** Returns the error that has ended the subscription, or empty. */
    String getFailure() {
        return failure;
    }

    /** Returns the end of the gap that the failure names, or {@code Timestamps.BEGINNING}. */
    long findGapEnd() {
        Matcher matcher = GAP.matcher(failure);
        return matcher.find() ? RunContext.parseFinalTimestamp(matcher.group(1)) : Timestamps.BEGINNING;
    }

    boolean hasEnded() {
        return frontier == Timestamps.END || !failure.isEmpty();
    }

    @Override
    public void onStart(AdminMethods.QueryDescription query) {
        description = query;
    }

    @Override
    public void onEvent(QueryEvent event) {
        switch (event) {
            case QueryEvent.Stable(long from, long to, Batch rows) -> {
                if ((from != frontier && frontier != Timestamps.BEGINNING)
                        || !tentativeSpans.intersect(from, to).isEmpty()) {
                    throw createOrderViolation("stable", from, to);
                }
                record.addRows(
                        from,
                        to,
                        Row.listRows(rows, Objects.requireNonNull(description).schema()));
                start = Math.min(start, from);
                frontier = to;
            }
            case QueryEvent.Tentative tentative -> {
                if (tentative.from() < frontier
                        || !tentativeSpans
                                .intersect(tentative.from(), tentative.to())
                                .isEmpty()) {
                    throw createOrderViolation("tentative", tentative.from(), tentative.to());
                }
                tentativeSpans.add(tentative.from(), tentative.to());
            }
            case QueryEvent.Undo(long from, long to) -> tentativeSpans.remove(from, to);
            case QueryEvent.Status _ -> {}
        }
    }

    @Override
    public void onFailure(AustralisException error) {
        failure = String.valueOf(error.getMessage());
        failureListener.accept(this);
    }

    @Override
    public String toString() {
        return "subscriber of " + record.getQueryName() + " at " + Timestamps.format(frontier)
                + (failure.isEmpty() ? "" : ": " + failure);
    }

    private ViolationError createOrderViolation(String kind, long from, long to) {
        return record.createViolation("has the " + kind + " span " + new Span(from, to) + " after the stable frontier "
                + Timestamps.format(frontier) + " and the tentative spans " + tentativeSpans);
    }
}

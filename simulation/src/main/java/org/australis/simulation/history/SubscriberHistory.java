package org.australis.simulation.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Label;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.Row;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the events of one subscription, each with the event time that a perfect clock showed on its arrival. */
public final class SubscriberHistory implements QueryListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(SubscriberHistory.class);

    /** An event. {@code rows} are those of a stable or tentative event. */
    public record Receipt(long time, QueryEvent event, List<Row> rows) {
        /** Returns the rows of each version of a tentative event. A row that no version has is given to the first. */
        public List<List<Row>> listRowsByVersion() {
            if (!(event instanceof QueryEvent.Tentative tentative)) {
                return List.of();
            }
            List<List<Integer>> indexesByVersion = new ArrayList<>(tentative.listRowIndexesByVersion());
            Set<Integer> firstIndexes =
                    IntStream.range(0, rows.size()).boxed().collect(Collectors.toCollection(TreeSet::new));
            indexesByVersion.forEach(indexes -> indexes.forEach(firstIndexes::remove));
            firstIndexes.addAll(indexesByVersion.getFirst());
            indexesByVersion.set(0, List.copyOf(firstIndexes));
            return indexesByVersion.stream()
                    .map(indexes -> indexes.stream().map(rows::get).toList())
                    .toList();
        }

        @Override
        public String toString() {
            String text = switch (event) {
                case QueryEvent.Stable stable -> "stable " + formatSpan(stable.from(), stable.to());
                case QueryEvent.Tentative tentative -> "tentative " + formatSpan(tentative.from(), tentative.to());
                case QueryEvent.Undo undo -> "undo " + formatSpan(undo.from(), undo.to());
                case QueryEvent.Status status ->
                    status.state() + (status.fallback() ? " from a fallback head " : " ") + status.missing();
            };
            return text + " received at " + Row.formatTime(time);
        }

        private static String formatSpan(long from, long to) {
            return "[" + Row.formatTime(from) + ", " + Row.formatTime(to) + ")";
        }
    }

    private final SimulatedWorld world;
    private final Endpoint endpoint;
    private final LongSupplier dropTime;
    private final QuerySpec query;
    private long startTime;
    private final List<Receipt> receipts = new ArrayList<>();
    private final List<Long> notFoundTimes = new ArrayList<>();
    private final SpanSet tentativeSpans = new SpanSet();
    private final IdentityHashMap<QueryEvent, List<Label>> labelsByEvent = new IdentityHashMap<>();
    private List<Label> nextLabels = List.of();
    private Schema schema = Schema.of();
    private long queryStart = Timestamps.BEGINNING;
    private FeedState state = FeedState.STABLE;
    private long stableFrontier = Timestamps.BEGINNING;

    private boolean started;
    private boolean dropped;

    /** {@code dropTime} supplies the value of {@link #getDropTime}. */
    public SubscriberHistory(SimulatedWorld world, Endpoint endpoint, QuerySpec query, LongSupplier dropTime) {
        this.world = world;
        this.endpoint = endpoint;
        this.dropTime = dropTime;
        this.query = query;
    }

    public void subscribe() {
        startTime = getTime();
        new QuerySubscription(endpoint, query.name(), Timestamps.BEGINNING, this);
    }

    @Override
    public void onStart(AdminMethods.QueryDescription description) {
        started = true;
        schema = description.schema();
        queryStart = description.start();
    }

    @Override
    public void onTentativeLabels(List<Label> labels) {
        nextLabels = labels;
    }

    /** Returns the label of a version with its absent spans, which the event omits. */
    public Label findLabel(QueryEvent.Tentative event, int versionIndex) {
        List<Label> labels = labelsByEvent.get(event);
        return labels == null ? Label.of(event.versions().get(versionIndex).missing()) : labels.get(versionIndex);
    }

    @Override
    public void onEvent(QueryEvent event) {
        Batch rows = Batch.EMPTY;
        switch (event) {
            case QueryEvent.Stable stable -> {
                rows = stable.rows();
                stableFrontier = stable.to();
            }
            case QueryEvent.Tentative tentative -> {
                rows = tentative.rows();
                labelsByEvent.put(event, nextLabels);
                tentativeSpans.add(tentative.from(), tentative.to());
            }
            case QueryEvent.Undo undo -> tentativeSpans.remove(undo.from(), undo.to());
            case QueryEvent.Status status -> state = status.state();
        }
        receipts.add(new Receipt(getTime(), event, Row.listRows(rows, schema)));
        LOGGER.debug(
                "{}: {} {}",
                query.name(),
                receipts.getLast(),
                receipts.getLast().rows());
    }

    @Override
    public void onFailure(AustralisException error) {
        if (!started && error.code() == AustralisException.Code.NOT_FOUND) {
            // The node that answered has not yet learned of the query.
            notFoundTimes.add(getTime());
            startTime = Timestamps.END;
            receipts.clear();
            endpoint.scheduler().schedule(Timestamps.SECOND / 2, this::subscribe);
        } else if (getDropTime() != Timestamps.END
                && String.valueOf(error.getMessage()).contains("was dropped")) {
            dropped = true;
        } else {
            world.fail(new AssertionError(this + " failed: " + error.getMessage(), error));
        }
    }

    /** Returns when the query's DROP statement was first sent, or {@code Timestamps.END}. */
    public long getDropTime() {
        return dropTime.getAsLong();
    }

    public boolean hasEnded() {
        return dropped || stableFrontier == Timestamps.END;
    }

    public String getProcessName() {
        return endpoint.name();
    }

    public String getRegion() {
        return endpoint.region();
    }

    public QuerySpec getQuery() {
        return query;
    }

    /** Returns the query's resolved {@code start} option. */
    public long getQueryStart() {
        return queryStart;
    }

    public long getStartTime() {
        return startTime;
    }

    public List<Receipt> getReceipts() {
        return receipts;
    }

    /** Returns when each row first arrived, tentative or stable. */
    public Map<Row, Long> findArrivalTimes() {
        Map<Row, Long> arrivalTimes = new HashMap<>();
        for (Receipt receipt : receipts) {
            receipt.rows().forEach(row -> arrivalTimes.putIfAbsent(row, receipt.time()));
        }
        return arrivalTimes;
    }

    /** Returns when an attempt to subscribe failed with {@code NOT_FOUND}. */
    public List<Long> getNotFoundTimes() {
        return notFoundTimes;
    }

    public FeedState getState() {
        return state;
    }

    public long getStableFrontier() {
        return stableFrontier;
    }

    /** Returns whether the state is stable, no tentative span remains, and the frontier is within {@code max_delay}. */
    public boolean isStableAndCurrent() {
        return state == FeedState.STABLE
                && tentativeSpans.isEmpty()
                && stableFrontier >= getTime() - query.maxDelayNanos();
    }

    public List<Row> listRows(Class<? extends QueryEvent> eventType) {
        return receipts.stream()
                .filter(receipt -> eventType.isInstance(receipt.event()))
                .flatMap(receipt -> receipt.rows().stream())
                .toList();
    }

    /** Returns the number of events of a type that arrived at or after an event time. */
    public long countEvents(Class<? extends QueryEvent> eventType, long fromTime) {
        return receipts.stream()
                .filter(receipt -> receipt.time() >= fromTime && eventType.isInstance(receipt.event()))
                .count();
    }

    @Override
    public String toString() {
        return query.name() + " at " + endpoint.name();
    }

    private long getTime() {
        return SimulatedWorld.WALL_CLOCK_ORIGIN + world.getTime();
    }
}

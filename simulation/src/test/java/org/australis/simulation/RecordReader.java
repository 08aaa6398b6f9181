package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.AustralisException;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;
import org.australis.transport.Endpoint;
import org.australis.transport.SubscriberMemory;
import org.jspecify.annotations.Nullable;

/** A subscription that is outside the invariants, because it is expected to fail or to begin late. */
final class RecordReader implements QueryListener {
    private final List<Row> rows = new ArrayList<>();
    private final List<Row> tentativeRows = new ArrayList<>();
    private final List<QueryEvent.Tentative> tentativeEvents = new ArrayList<>();
    private final QuerySubscription subscription;
    private Schema schema = Schema.of();
    private long from = Timestamps.END;
    private long frontier = Timestamps.BEGINNING;
    private List<MissingInput> lastLabel = List.of();
    private @Nullable AustralisException error;
    private final List<FeedState> states = new ArrayList<>();

    /** Subscribes in a new process of region r1. */
    RecordReader(Simulation simulation, String query, long requestedFrom) {
        this(
                simulation
                        .getCluster()
                        .createClient(
                                "reader-"
                                        + simulation.getWorld().listProcesses().size(),
                                "r1"),
                query,
                requestedFrom);
    }

    RecordReader(Endpoint endpoint, String query, long requestedFrom) {
        this(endpoint, query, new RecordCursor(requestedFrom));
    }

    RecordReader(Endpoint endpoint, String query, RecordCursor cursor) {
        subscription = new QuerySubscription(endpoint, query, cursor, this, SubscriberMemory.createUnlimited());
    }

    QuerySubscription getSubscription() {
        return subscription;
    }

    @Override
    public void onStart(AdminMethods.QueryDescription description) {
        schema = description.schema();
    }

    @Override
    public void onEvent(QueryEvent event) {
        if (event instanceof QueryEvent.Stable stable) {
            from = Math.min(from, stable.from());
            frontier = stable.to();
            rows.addAll(Row.listRows(stable.rows(), schema));
        } else if (event instanceof QueryEvent.Tentative tentative) {
            tentativeEvents.add(tentative);
            lastLabel = tentative.missing();
            tentativeRows.addAll(Row.listRows(tentative.rows(), schema));
        } else if (event instanceof QueryEvent.Undo undo) {
            tentativeRows.removeIf(row -> row.time() >= undo.from() && row.time() < undo.to());
        } else if (event instanceof QueryEvent.Status status) {
            states.add(status.state());
        }
    }

    FeedState getState() {
        return states.isEmpty() ? FeedState.STABLE : states.getLast();
    }

    /** Returns the state of each status event. */
    List<FeedState> listStates() {
        return states;
    }

    @Override
    public void onFailure(AustralisException failure) {
        error = failure;
    }

    List<Row> getStableRows() {
        return rows;
    }

    /** Returns the tentative rows that have not been undone. */
    List<Row> getTentativeRows() {
        return tentativeRows;
    }

    /** Returns the values of each stable row as text, such as {@code [1, null]}. */
    List<String> formatStableValues() {
        return rows.stream().map(row -> row.values().toString()).toList();
    }

    List<MissingInput> getLastLabel() {
        return lastLabel;
    }

    int getTentativeEventCount() {
        return tentativeEvents.size();
    }

    /** Includes those that were undone. */
    List<QueryEvent.Tentative> getTentativeEvents() {
        return tentativeEvents;
    }

    Schema getSchema() {
        return schema;
    }

    String getFailure() {
        return error == null ? "" : String.valueOf(error.getMessage());
    }

    @Nullable
    AustralisException findError() {
        return error;
    }

    long getFrom() {
        return from;
    }

    long getFrontier() {
        return frontier;
    }

    /** Asserts that the stable rows are those of the reference in the span that was read, and that there are some. */
    void assertExactRows(Simulation simulation, QueryTemplate template) {
        assertThat(rows)
                .isNotEmpty()
                .isEqualTo(simulation.getReference().computeResult(template, (_, _) -> true).stream()
                        .filter(row -> row.time() >= from && row.time() < frontier)
                        .toList());
    }
}

package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.assertj.core.api.SoftAssertions;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.australis.transport.Endpoint;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two columns of each query are equal for every subset of the input, but not if two reads of one table disagree. */
class ForkAndRejoinTest {
    private static final String VIEWS = """
            CREATE VIEW windows AS SELECT * FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.5' SECOND));
            CREATE VIEW direct AS
              SELECT window_start AS ts, cell, SUM(row_mask) AS mask FROM windows GROUP BY window_start, cell;
            CREATE VIEW panes AS
              SELECT window_start AS ts, cell, SUM(row_mask) AS mask
              FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.1' SECOND)) GROUP BY window_start, cell, site;
            CREATE VIEW summed AS
              SELECT window_start AS ts, cell, SUM(mask) AS mask
              FROM TABLE(TUMBLE(TABLE panes, DESCRIPTOR(ts), INTERVAL '0.5' SECOND)) GROUP BY window_start, cell;
            """;

    private enum Template {
        JOIN_OF_AGGREGATES("SELECT d.mask, s.mask FROM direct d FULL JOIN summed s USING (ts, cell)"),
        JOIN_OF_ROWS_AND_AGGREGATE("""
                SELECT SUM(w.row_mask), MAX(d.mask) FROM windows w LEFT JOIN direct d ON d.ts = w.window_start AND d.cell = w.cell
                GROUP BY w.window_start, w.cell"""),
        AGGREGATE_OF_UNION("""
                WITH both_paths AS (
                  SELECT ts, cell, mask AS first_mask, 0 AS second_mask FROM direct
                  UNION ALL SELECT ts, cell, 0, row_mask FROM events)
                SELECT SUM(first_mask), SUM(second_mask)
                FROM TABLE(TUMBLE(TABLE both_paths, DESCRIPTOR(ts), INTERVAL '0.5' SECOND)) GROUP BY window_end, cell"""),
        /** Two versions of one row of {@code direct} can be in two partitions of the DISTINCT. */
        AGGREGATE_OF_PARTITIONS(
                "SELECT SUM(mask), MAX(mask) FROM (SELECT DISTINCT ts, cell, mask FROM direct) GROUP BY ts, cell"),
        JOIN_TO_OWN_VERSION("""
                SELECT l.id, v.id FROM versions l LEFT JOIN versions FOR SYSTEM_TIME AS OF l.ts AS v ON v.cell = l.cell""");

        private final String select;

        Template(String select) {
            this.select = select;
        }
    }

    /** Keeps every row that a subscriber receives, undone ones included. */
    private static final class RowRecorder implements QueryListener {
        private final String query;
        private final List<Row> tentativeRows = new ArrayList<>();
        private final List<Row> stableRows = new ArrayList<>();
        private Schema schema = Schema.of();
        private long stableFrontier = Timestamps.BEGINNING;

        RowRecorder(String query) {
            this.query = query;
        }

        @Override
        public void onStart(AdminMethods.QueryDescription description) {
            schema = description.schema();
        }

        @Override
        public void onEvent(QueryEvent event) {
            if (event instanceof QueryEvent.Tentative tentative) {
                tentativeRows.addAll(Row.listRows(tentative.rows(), schema));
            } else if (event instanceof QueryEvent.Stable stable) {
                stableRows.addAll(Row.listRows(stable.rows(), schema));
                stableFrontier = stable.to();
            }
        }

        @Override
        public void onFailure(AustralisException error) {
            throw new AssertionError("the subscription to " + query + " failed", error);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"placement = 'fused'", "placement = 'scattered'", "placement = 'staged', parallelism = 2"})
    void pathsFromOneTableAgreeThroughMovingSplits(String options) {
        Simulation simulation = new Simulation(1, new Topology(3, 2, 1), List.of());
        List<RowRecorder> recorders = createQueries(simulation, options);

        for (List<String> regions :
                List.of(List.of("r3", "r1", "r2"), List.of("r2", "r1", "r3"), List.of("r1", "r2", "r3"))) {
            simulation.runFor(5 * SECOND);
            simulation.getNetwork().split(regions.subList(0, 1), regions.subList(1, 3));
            simulation.runFor(6 * SECOND);
            simulation.getNetwork().heal();
        }
        long healingTime = simulation.getEventTime();
        simulation
                .getWorld()
                .runUntil(
                        () -> recorders.stream().allMatch(recorder -> recorder.stableFrontier > healingTime),
                        15 * SECOND);

        SoftAssertions.assertSoftly(softly -> recorders.forEach(recorder -> {
            softly.assertThat(listMismatches(recorder.tentativeRows))
                    .as("tentative rows of %s whose columns differ", recorder.query)
                    .isEmpty();
            softly.assertThat(listMismatches(recorder.stableRows))
                    .as("stable rows of %s whose columns differ", recorder.query)
                    .isEmpty();
        }));
        assertThat(recorders).allMatch(recorder -> !recorder.stableRows.isEmpty());
        assertThat(recorders.stream()
                        .filter(recorder -> !recorder.tentativeRows.isEmpty())
                        .map(recorder -> recorder.query)
                        .distinct())
                .as("queries with tentative rows")
                .hasSize(Template.values().length);
    }

    /** Creates each query, and subscribes to it from each region. */
    private static List<RowRecorder> createQueries(Simulation simulation, String options) {
        SimulatedCluster cluster = simulation.getCluster();
        cluster.executeSql(VIEWS);
        for (Template template : Template.values()) {
            cluster.executeSql("CREATE QUERY " + template + " WITH (" + options + ") AS " + template.select);
        }
        simulation.runFor(SECOND);
        List<RowRecorder> recorders = new ArrayList<>();
        for (String region : List.of("r1", "r2", "r3")) {
            Endpoint endpoint = cluster.createClient("recorder-" + region, region);
            for (Template template : Template.values()) {
                recorders.add(new RowRecorder(template.name()));
                new QuerySubscription(endpoint, template.name(), Timestamps.BEGINNING, recorders.getLast());
            }
        }
        return recorders;
    }

    private static List<Row> listMismatches(List<Row> rows) {
        return rows.stream()
                .filter(row ->
                        !Objects.equals(row.values().getFirst(), row.values().getLast()))
                .toList();
    }
}

package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.EVENTS;
import static org.australis.simulation.Scenarios.PIPELINE;
import static org.australis.simulation.Scenarios.THREE_REGIONS;
import static org.australis.simulation.Scenarios.TUMBLE;
import static org.australis.simulation.Scenarios.getNode;

import java.util.List;
import org.australis.catalog.metadata.TableEntry;
import org.australis.client.source.SourceSender;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.time.Timestamps;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryLifecycleTest {
    @ParameterizedTest
    @ValueSource(strings = {"placement = 'fused'", "placement = 'staged', parallelism = 2"})
    void queriesThatStartUnderLoadSeeEarlierRows(String options) {
        Simulation simulation = new Simulation(1, new Topology(2, 2, 2), List.of());
        simulation.runFor(12 * SECOND);
        Scenarios.listAllQueries(options).forEach(simulation::createQuery);
        simulation.runFor(5 * SECOND);
        History history = simulation.verify();
        assertThat(history.subscribers()).allMatch(subscriber -> subscriber.getQueryStart() > Timestamps.BEGINNING);
        for (SubscriberHistory subscriber : history.subscribers()) {
            QueryTemplate template = subscriber.getQuery().template();
            // The start is part of the definition of these operators.
            long inputStart = switch (template) {
                case LAG_AND_ROWS, THROTTLE -> subscriber.getQueryStart();
                case CLUSTER -> subscriber.getQueryStart() - 300 * Timestamps.MILLISECOND;
                default -> Timestamps.BEGINNING;
            };
            assertThat(history.reference()
                            .computeResult(template, (_, tick) -> InputData.getTickStart(tick) >= inputStart))
                    .as("%s", template)
                    .containsAll(subscriber.listRows(QueryEvent.Stable.class));
        }
    }

    @Test
    void droppedQueryKeepsItsRecordThroughWipedAndLostReplicas() {
        Simulation simulation = new Simulation(2, THREE_REGIONS, List.of(EVENTS));
        simulation
                .getCluster()
                .executeSql(PIPELINE.formatStatement().replace("WITH (max", "WITH (start = 'earliest', max"));
        RecordReader live = new RecordReader(simulation, PIPELINE.name(), Timestamps.BEGINNING);
        simulation.runFor(25 * SECOND);
        List<String> replicas = simulation.getCluster().listReplicas(PIPELINE.name(), -1);
        getNode(simulation, replicas.getLast()).crash();
        simulation.runFor(4 * SECOND);
        simulation.getCluster().executeSql("DROP QUERY " + PIPELINE.name());
        simulation.runFor(SECOND);
        getNode(simulation, replicas.getLast()).restart();
        simulation.runFor(20 * SECOND);
        assertThat(live.getFailure()).contains("was dropped");

        getNode(simulation, replicas.getFirst()).eraseDisk();
        simulation.runFor(120 * SECOND);
        assertThat(simulation.getCluster().listReplicas(PIPELINE.name(), -1))
                .hasSize(2)
                .doesNotContain(replicas.getFirst());
        getNode(simulation, replicas.getLast()).eraseDisk();
        simulation.healAll();
        RecordReader replay = new RecordReader(simulation, PIPELINE.name(), Timestamps.BEGINNING);
        simulation.runFor(20 * SECOND);
        assertThat(replay.getFailure()).contains("was dropped");
        assertThat(replay.getFrontier()).isEqualTo(live.getFrontier());
        replay.assertExactRows(simulation, QueryTemplate.PIPELINE);
        simulation.verify();
    }

    @Test
    void purgeDeletesTheFilesAlsoOfANodeThatWasDown() {
        Simulation simulation = new Simulation(3, THREE_REGIONS, List.of());
        simulation.getCluster().executeSql(PIPELINE.formatStatement());
        RecordReader live = new RecordReader(simulation, PIPELINE.name(), Timestamps.BEGINNING);
        simulation.runFor(25 * SECOND);
        assertThat(listFragmentFiles(simulation)).isNotEmpty();
        getNode(
                        simulation,
                        simulation
                                .getCluster()
                                .listReplicas(PIPELINE.name(), -1)
                                .getLast())
                .crash();
        simulation.getCluster().executeSql("DROP QUERY " + PIPELINE.name() + " PURGE");
        simulation.healAll();
        simulation.runFor(10 * SECOND);
        assertThat(live.getFailure()).contains(PIPELINE.name());
        assertThat(listFragmentFiles(simulation)).isEmpty();
        simulation.createQuery(PIPELINE);
        simulation.verify();
    }

    @Test
    void quadraticJoinAtOneTimestampFailsAlone() {
        Simulation simulation = new Simulation(4, new Topology(2, 2, 1), List.of(EVENTS, TUMBLE));
        simulation.getCluster().executeSql("""
                CREATE TABLE burst (ts TIMESTAMP(6) NOT NULL, id BIGINT NOT NULL) WITH (time_column = 'ts');
                CREATE STREAM 's' INTO burst WITH (region = 'r1');
                CREATE QUERY pairs AS SELECT a.id AS first_id, b.id AS second_id FROM burst a JOIN burst b ON a.ts = b.ts""");
        RecordReader reader = new RecordReader(simulation, "pairs", Timestamps.BEGINNING);
        BatchBuilder rows = new BatchBuilder(
                simulation
                        .getCluster()
                        .getCatalog()
                        .get(TableEntry.KIND, "burst")
                        .definition()
                        .schema(),
                0);
        for (int id = 0; id < 5000; id++) {
            rows.getColumn(0).appendLong(0);
            rows.getColumn(1).appendLong(id);
            rows.endRow(0);
        }
        SourceSender sender = new SourceSender(simulation.getCluster().createClient("burst-source", "r1"), "burst");
        simulation.getCluster().await(sender.send(List.of("s"), Timestamps.BEGINNING, SECOND, rows.build()));
        simulation.runFor(5 * SECOND);
        assertThat(reader.getFailure()).contains("pairs", "quota");
        simulation.verify();
    }

    private static List<String> listFragmentFiles(Simulation simulation) {
        return simulation.getWorld().listProcesses().stream()
                .flatMap(process -> process.getDisk().listFiles().stream())
                .filter(path -> path.startsWith("fragments/"))
                .toList();
    }
}

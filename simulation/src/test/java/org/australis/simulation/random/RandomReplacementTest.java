package org.australis.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.schema.Schema;
import org.australis.core.time.SpanSet;
import org.australis.protocol.admin.AdminMethods;
import org.australis.simulation.SimulatedCluster;
import org.australis.simulation.Simulation;
import org.australis.simulation.invariant.Correction;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replaces a query three times under random faults, while sites are added. {@code -DreplacementSeeds=N} runs more seeds. */
class RandomReplacementTest {
    private static final String NAME = "replaced";
    private static final Set<FaultKind> EXCLUDED_FAULTS = Set.of(FaultKind.QUERY_CREATION, FaultKind.QUERY_DROP);

    /** Their lookback is finite, so trimmed input must not change their result. */
    private static final List<QueryTemplate> BOUNDED_TEMPLATES =
            List.of(QueryTemplate.LONG_HOP, QueryTemplate.LEFT_JOIN, QueryTemplate.PIPELINE);

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("replacementFirstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("replacementSeeds", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void subscribersSeeEachVersionInItsSpan(long seed) {
        SimulatedWorld world = new SimulatedWorld(seed);
        SplittableRandom random = world.createRandom();
        Topology topology = new Topology(random.nextInt(3, 5), 2, random.nextInt(1, 3));
        boolean trimsInput = seed % 3 == 0;
        QueryTemplate template =
                RandomQueries.pickElement(random, trimsInput ? BOUNDED_TEMPLATES : QueryTemplate.STANDARD);
        Simulation simulation = new Simulation(
                world,
                topology,
                List.of(),
                topology.getSiteCount() - random.nextInt(1, 3),
                trimsInput ? 7 * SECOND : END);
        SimulatedCluster cluster = simulation.getCluster();
        cluster.executeSql(formatStatement(template, 0, random));
        List<RecordListener> listeners = new ArrayList<>();
        listeners.add(new RecordListener(cluster.createClient("first", "r1"), BEGINNING));
        listeners.add(new RecordListener(cluster.createClient("second", "r3"), BEGINNING));
        world.schedule(random.nextLong(25 * SECOND), simulation::addRemainingSites);

        FaultInjector injector = new FaultInjector(simulation, topology, new RandomQueries(random, false), random);
        for (int version = 1; version <= 3; version++) {
            String statement = formatStatement(template, version, random);
            FaultKind kind = RandomQueries.pickElement(
                    random,
                    FaultKind.BASIC.stream()
                            .filter(candidate -> !EXCLUDED_FAULTS.contains(candidate))
                            .toList());
            long faultNanos = random.nextLong(SECOND, 7 * SECOND);
            world.schedule(
                    random.nextLong(1500 * MILLISECOND),
                    () -> world.schedule(faultNanos, injector.startFault(kind).repair()));
            world.runFor(SECOND);
            CompletableFuture<?> outcome = cluster.getAdmin()
                    .executeSql(statement)
                    .handle((_, error) -> {
                        assertThat(error == null
                                        || Futures.unwrapError(error).code() == AustralisException.Code.UNAVAILABLE)
                                .as("%s", error)
                                .isTrue();
                        return true;
                    });
            world.runFor(faultNanos + (kind.losesData() ? Correction.BOUND_NANOS : SECOND));
            cluster.await(outcome);
        }
        long resumeTime = listeners.getFirst().frontier;
        simulation.healAll();
        world.runFor(10 * SECOND);
        cluster.executeSql(formatStatement(template, 4, random));
        simulation.verify();
        listeners.add(new RecordListener(cluster.createClient("new", "r2"), BEGINNING));
        listeners.add(new RecordListener(cluster.createClient("resumed", "r2"), resumeTime));
        world.runUntil(() -> listeners.stream().allMatch(listener -> listener.frontier == END), 60 * SECOND);

        List<QueryEntry> versions =
                cluster.getCatalog().get(QueryEntry.KIND, NAME).listVersions(cluster.getCatalog());
        assertThat(versions.subList(0, versions.size() - 1)).isNotEmpty().allMatch(QueryEntry::dropped);
        List<Row> expectedRows = simulation.getReference().computeResult(template, (_, _) -> true).stream()
                .map(row -> appendVersionNumber(row, versions))
                .toList();
        for (RecordListener listener : listeners) {
            assertThat(listener.rows)
                    .as("%s", template)
                    .isNotEmpty()
                    .isEqualTo(expectedRows.stream()
                            .filter(row -> row.time() >= listener.from)
                            .toList());
            assertThat(listener.tentativeSpans.toList()).isEmpty();
        }
    }

    /** Each version appends its number, so a row shows which one produced it. */
    private static String formatStatement(QueryTemplate template, int version, SplittableRandom random) {
        return "CREATE OR REPLACE QUERY " + NAME + " WITH (start = 'earliest', placement = '"
                + (random.nextBoolean() ? "fused" : "staged") + "', parallelism = " + random.nextInt(1, 3)
                + ") AS SELECT base.*, " + version + " AS version_number FROM (" + template.getSelect() + ") base";
    }

    private static Row appendVersionNumber(Row row, List<QueryEntry> versions) {
        String sql = versions.stream()
                .filter(version -> row.time() < version.span().to())
                .findFirst()
                .orElseThrow()
                .sql();
        List<@Nullable Object> values = new ArrayList<>(row.values());
        values.add(Character.digit(sql.charAt(sql.indexOf(" AS version_number") - 1), 10));
        return new Row(row.time(), values);
    }

    private static final class RecordListener implements QueryListener {
        final long from;
        final List<Row> rows = new ArrayList<>();
        final SpanSet tentativeSpans = new SpanSet();
        long frontier;
        private Schema schema = Schema.of();

        RecordListener(Endpoint endpoint, long from) {
            this.from = from;
            frontier = from;
            new QuerySubscription(endpoint, NAME, from, this);
        }

        @Override
        public void onStart(AdminMethods.QueryDescription query) {
            schema = query.schema();
        }

        @Override
        public void onEvent(QueryEvent event) {
            if (event instanceof QueryEvent.Stable stable) {
                assertThat(stable.from()).isEqualTo(frontier);
                assertThat(tentativeSpans.intersect(stable.from(), stable.to())).isEmpty();
                frontier = stable.to();
                rows.addAll(Row.listRows(stable.rows(), schema));
            } else if (event instanceof QueryEvent.Tentative tentative) {
                assertThat(tentative.from()).isGreaterThanOrEqualTo(frontier);
                tentativeSpans.add(tentative.from(), tentative.to());
            } else if (event instanceof QueryEvent.Undo undo) {
                tentativeSpans.remove(undo.from(), undo.to());
            }
        }

        @Override
        public void onFailure(AustralisException error) {
            throw new AssertionError(error);
        }
    }
}

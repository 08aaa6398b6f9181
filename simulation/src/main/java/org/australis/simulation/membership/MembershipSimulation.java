package org.australis.simulation.membership;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.simulation.SimulatedCluster;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.random.SeededSimulation;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;

/**
 * One seed of {@code australis soak --streams}: overlapping, refused and timed-out statements create, pause and close
 * streams and create queries, during splits and restarts and with a retention shorter than a window.
 */
public final class MembershipSimulation implements SeededSimulation {
    private static final List<String> TABLES = List.of("readings", "markers");
    private static final Topology TOPOLOGY = new Topology(3, 2, 1);
    private static final List<QueryShape.Kind> QUERY_KINDS =
            List.copyOf(EnumSet.range(QueryShape.Kind.TEMPORAL_JOIN, QueryShape.Kind.UNION_OF_WINDOWS));
    private static final int STREAMS_PER_TABLE = 7;
    private static final int MAX_QUERY_COUNT = 8;
    private static final int ACTION_COUNT = 36;
    private static final long STALL_TIMEOUT_NANOS = 300 * Timestamps.SECOND;

    private enum Action {
        CREATE_STREAM,
        CREATE_STREAM_TWICE,
        CREATE_STREAM_AND_QUERY,
        CREATE_QUERY,
        CLOSE,
        CLOSE_OR_PAUSE,
        SUSPEND_SOURCE,
        SPLIT,
        RESTART_NODE
    }

    private final SimulatedWorld world;
    private final RandomGenerator random;

    public MembershipSimulation(long seed) {
        world = new SimulatedWorld(seed);
        random = world.createRandom();
        world.setCapacities(Capacities.DEFAULT.withDiskSizes(512, Capacities.DEFAULT.spoolQuotaBytes()));
        world.getNetwork()
                .setDefaultRoundTrips(Timestamps.MILLISECOND, random.nextLong(20, 200) * Timestamps.MILLISECOND);
    }

    @Override
    public SimulatedWorld getWorld() {
        return world;
    }

    /** Returns the statements, their replies and the faults. */
    @Override
    public String run() {
        Schedule schedule = new Schedule();
        try {
            schedule.runActions();
            schedule.checkRecords();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError(
                    failure.getMessage() + "\n" + schedule.statements.formatEvents() + "\nReproduce: australis soak "
                            + world.getSeed() + " 1 --streams",
                    failure);
        }
        return schedule.statements.formatEvents();
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private final class Schedule {
        private final SimulatedCluster cluster = new SimulatedCluster(world, TOPOLOGY.createConfig());
        private final StatementRunner statements = new StatementRunner(world, cluster);
        private final List<StreamClient> streams = new ArrayList<>();
        private final List<RecordChecker> checkers = new ArrayList<>();

        void runActions() {
            cluster.executeSql(
                    "CREATE TABLE " + QueryShape.VERSION_TABLE + " (ts TIMESTAMP(6) NOT NULL, id INT PRIMARY KEY);"
                            + "CREATE STREAM 'versions' INTO " + QueryShape.VERSION_TABLE + " WITH (region = '"
                            + drawElement(TOPOLOGY.listRegions())
                            + "', start = '1970-01-02T00:00:00Z')");
            for (String table : TABLES) {
                String sql = "CREATE TABLE " + table + " (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL)"
                        + " WITH (time_column = 'ts', stream_column = 'stream_id', retention = '"
                        + drawElement(List.of("3s", "3s", "7d")) + "')";
                statements.logEvent(sql);
                cluster.executeSql(sql);
                createStream(table, 1);
            }
            pollStreams();
            waitForStatements();
            createQuery();
            createQuery();
            for (int index = 0; index < ACTION_COUNT; index++) {
                world.runFor(random.nextLong(random.nextInt(3) == 0 ? Timestamps.SECOND / 2 : 10 * Timestamps.SECOND));
                runAction(drawElement(List.of(Action.values())));
            }
            waitForStatements();
        }

        void checkRecords() {
            waitForRecords(
                    world.getTime(),
                    streams.stream().filter(StreamClient::isActive).toList());
            streams.forEach(stream -> stream.stopStream("CLOSE"));
            statements.runStatement(
                    () -> "ALTER STREAM 'versions' INTO " + QueryShape.VERSION_TABLE + " CLOSE", _ -> {});
            waitForRecords(Timestamps.END, streams);
            checkers.forEach(checker -> checker.checkRecord(streams));
        }

        private void runAction(Action action) {
            switch (action) {
                case CREATE_STREAM -> createStream(drawElement(TABLES), 1);
                case CREATE_STREAM_TWICE -> createStream(drawElement(TABLES), 2);
                case CREATE_STREAM_AND_QUERY -> {
                    createQuery();
                    world.runFor(random.nextLong(Timestamps.SECOND / 2));
                    createStream(drawElement(TABLES), 1);
                }
                case CREATE_QUERY -> createQuery();
                case CLOSE -> drawElement(streams).stopStream("CLOSE");
                case CLOSE_OR_PAUSE -> drawElement(streams).stopStream(random.nextBoolean() ? "CLOSE" : "PAUSE");
                case SUSPEND_SOURCE -> {
                    StreamClient stream = drawElement(streams);
                    stream.suspendSource(drawDuration("suspend stream " + stream.getId() + " of " + stream.getTable()));
                }
                case SPLIT -> {
                    String region = drawElement(TOPOLOGY.listRegions());
                    SimulatedNetwork.Split split = world.getNetwork().isolate(region);
                    world.schedule(
                            drawDuration("isolate " + region),
                            () -> world.getNetwork().heal(split));
                }
                case RESTART_NODE -> {
                    String node = drawElement(cluster.getConfig().nodes()).name();
                    statements.logEvent("restart " + node);
                    world.getProcess(node).restart();
                }
            }
        }

        private long drawDuration(String fault) {
            long seconds = random.nextLong(1, 20);
            statements.logEvent(fault + " for " + seconds + " s");
            return seconds * Timestamps.SECOND;
        }

        /** Sends {@code statementCount} concurrent statements for the next stream of {@code table}. */
        private void createStream(String table, int statementCount) {
            int id = 1
                    + (int) streams.stream()
                            .filter(stream -> stream.getTable().equals(table))
                            .count();
            if (id > STREAMS_PER_TABLE) {
                return;
            }

            StreamClient stream = new StreamClient(
                    world,
                    statements,
                    cluster.createClient(table + "-" + id, drawElement(TOPOLOGY.listRegions())),
                    table,
                    id);
            streams.add(stream);
            for (int index = 0; index < statementCount; index++) {
                stream.createStream(() -> "region = '" + drawElement(TOPOLOGY.listRegions()) + "', start = '"
                        + drawElement(List.of("earliest", "earliest", "latest", "latest", "1970-01-01T00:00:01Z"))
                        + "'");
            }
        }

        private void createQuery() {
            if (checkers.size() == MAX_QUERY_COUNT) {
                return;
            }

            String name = "query_" + checkers.size();
            QueryShape shape = new QueryShape(drawElement(QUERY_KINDS), drawSelection(), drawSelection());
            RecordChecker checker = new RecordChecker(world, name, shape);
            checkers.add(checker);
            String sql = "CREATE QUERY " + name + " WITH (placement = '"
                    + drawElement(List.of("fused", "staged", "scattered")) + "') AS " + shape.formatSql();
            Endpoint endpoint = cluster.createClient(name, drawElement(TOPOLOGY.listRegions()));
            statements.runStatement(
                    () -> sql, _ -> new QuerySubscription(endpoint, name, Timestamps.BEGINNING, checker));
        }

        private QueryShape.Selection drawSelection() {
            return QueryShape.Selection.drawSelection(random, drawElement(TABLES), STREAMS_PER_TABLE);
        }

        private void pollStreams() {
            streams.forEach(StreamClient::poll);
            world.schedule(Timestamps.SECOND / 4, this::pollStreams);
        }

        private void waitForStatements() {
            if (!world.tryRunUntil(
                    () -> statements.isIdle() && streams.stream().allMatch(StreamClient::isReady),
                    STALL_TIMEOUT_NANOS)) {
                throw new ViolationError(Violation.Severity.PERMANENT_STALL, "a statement did not take effect");
            }
        }

        /** Waits until each query that matches one of {@code inputs} is stable up to {@code time}. */
        private void waitForRecords(long time, List<StreamClient> inputs) {
            for (RecordChecker checker : checkers) {
                if (!world.tryRunUntil(() -> checker.hasReached(time, inputs), STALL_TIMEOUT_NANOS)) {
                    throw new ViolationError(
                            Violation.Severity.PERMANENT_STALL,
                            "query " + checker + " did not reach " + Timestamps.format(time));
                }
            }
        }
    }
}

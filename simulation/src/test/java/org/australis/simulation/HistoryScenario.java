package org.australis.simulation;

import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.client.RowBuffer;
import org.australis.client.source.SourceSender;
import org.australis.core.io.Capacities;
import org.australis.core.io.Futures;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;

/**
 * One query over sources that send a segment every 100 ms, and that can lag or fall silent. Streams 1 and 2 send readings, stream 3 markers,
 * and stream 4 the versions of {@code catalogue}. Each second has one row per stream, whose amount is that second.
 */
final class HistoryScenario {
    static final int SILENT_READINGS = 2;
    static final int MARKERS = 3;
    static final int VERSIONS = 4;

    private static final String QUERY = "history";
    private static final int TICKS_PER_SECOND = 10;
    private static final long TICK = SECOND / TICKS_PER_SECOND;

    private final class Source {
        final int stream;
        final String table;
        final SourceSender sender;
        int nextTick;

        Source(int stream, String table) {
            this.stream = stream;
            this.table = table;
            script.cluster.executeSql(
                    "CREATE STREAM '" + stream + "' INTO " + table + " WITH (region = 'r" + stream + "')");
            sender = new SourceSender(script.cluster.createClient(Topology.getSourceName(stream), "r" + stream), table);
        }

        void sendUntil(int endTick) {
            if (endTick <= nextTick) {
                return;
            }
            RowBuffer rows = new RowBuffer(
                    script.cluster.getCatalog().get(TableEntry.KIND, table).definition());
            for (int second = Math.ceilDiv(nextTick, TICKS_PER_SECOND); second * TICKS_PER_SECOND < endTick; second++) {
                rows.appendRow(Instant.ofEpochSecond(second), stream, (double) second);
            }
            Futures.addCallbacks(
                    sender.send(
                            List.of(String.valueOf(stream)),
                            nextTick == 0 ? BEGINNING : nextTick * TICK,
                            endTick * TICK,
                            rows.takeRows()),
                    _ -> {},
                    script.world::fail);
            nextTick = endTick;
        }
    }

    final ScriptedCluster script;
    final RecordReader reader;

    private final Map<Integer, Source> sources = new TreeMap<>();
    private final Map<Integer, Integer> lagTicksByStream = new HashMap<>();
    private int tick;

    /** The sources send all input before {@code startSecond} at once, and then run for 15 s. A step has at most 16 rows. */
    HistoryScenario(long seed, String options, String select, int startSecond) {
        this(seed, options, select, startSecond, "");
    }

    /** {@code tableOptions} apply to the readings and the markers. */
    HistoryScenario(long seed, String options, String select, int startSecond, String tableOptions) {
        script = new ScriptedCluster(
                seed,
                new Topology(4, 4, 1),
                new Capacities(16, 4 << 20, 256, tableOptions.isEmpty() ? 32 << 20 : 4 << 10, 96 << 20, 1L << 30),
                tableOptions);
        script.world.getNetwork().setDefaultRoundTrips(SECOND / 2000, 3 * TICK / 2);
        script.cluster.executeSql("CREATE TABLE catalogue (ts TIMESTAMP(6), stream_id INT PRIMARY KEY, amount DOUBLE)");
        List<String> tables =
                List.of(ScriptedCluster.READINGS, ScriptedCluster.READINGS, ScriptedCluster.MARKERS, "catalogue");
        for (int stream = 1; stream <= tables.size(); stream++) {
            sources.put(stream, new Source(stream, tables.get(stream - 1)));
        }
        reader = script.createQuery(QUERY, options, select);
        tick = startSecond * TICKS_PER_SECOND;
        runSeconds(15);
    }

    /** Makes the lag of a source grow at half the speed of time, so that the stable lanes never stand still. */
    void growLag(int stream, int lagSeconds) {
        for (int lagTicks = lagTicksByStream.getOrDefault(stream, 0) + 1;
                lagTicks <= lagSeconds * TICKS_PER_SECOND;
                lagTicks++) {
            lagTicksByStream.put(stream, lagTicks);
            runTick();
            runTick();
        }
    }

    int getSecond() {
        return tick / TICKS_PER_SECOND;
    }

    /** A source whose lag grows stops until it has that lag. */
    void setLag(int stream, int lagSeconds) {
        lagTicksByStream.put(stream, lagSeconds * TICKS_PER_SECOND);
    }

    void silenceSource(int stream) {
        setLag(stream, Integer.MAX_VALUE / TICKS_PER_SECOND);
    }

    void runSeconds(int secondCount) {
        for (int index = 0; index < secondCount * TICKS_PER_SECOND; index++) {
            runTick();
        }
    }

    QueryEntry getQuery() {
        return script.cluster.getCatalog().get(QueryEntry.KIND, QUERY);
    }

    List<String> listMembers(String table) {
        return listMembers(table, "");
    }

    /** An empty {@code region} stands for all. */
    List<String> listMembers(String table, String region) {
        return script.cluster.getCatalog().list(PartitionEntry.KIND).stream()
                .filter(partition -> partition.id().table().equals(table))
                .filter(partition -> region.isEmpty() || partition.id().region().equals(region))
                .flatMap(partition -> partition.members().stream())
                .toList();
    }

    void setStepNanos(long nanos) {
        script.listNodeNames().forEach(node -> script.world.getProcess(node).setStepNanos(nanos, nanos));
    }

    /** Returns the tentative rows of the last second whose {@code max_delay} has passed. */
    List<Row> listDueRows() {
        return reader.getTentativeRows().stream()
                .filter(row -> row.time() / SECOND == getSecond() - 4)
                .toList();
    }

    private void runTick() {
        tick++;
        sources.forEach((stream, source) -> source.sendUntil(tick - lagTicksByStream.getOrDefault(stream, 0)));
        script.world.runFor(TICK);
    }
}

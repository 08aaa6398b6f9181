package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.placement.PlacedFragment;
import org.australis.simulation.workload.Row;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Combines statements and faults at random. With enough memory, the record must finally have every row that was delivered. */
class RandomStoppedRecordTest extends FailingQueryFixture {
    private enum Action {
        SEND_BURST,
        DROP,
        REPLACE,
        RESUME,
        POWER_OFF,
        POWER_OFF_ALL,
        ERASE,
        ERASE_ALL,
        CHANGE_HEAP,
        DAMAGE_RECORD,
        DRAIN,
        PAUSE
    }

    private final List<String> actions = new ArrayList<>();
    private final List<RecordReader> readers = new ArrayList<>();
    private boolean isDropped;
    private int drainCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("australis.recordSeedCount", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recordKeepsEveryDeliveredRow(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        readers.add(script.createQuery(
                "q",
                "regions = 'r2,r3', parallelism = " + random.nextInt(1, 3),
                PAIRS + " AND a.stream_id = b.stream_id"));
        sendSeconds(3);
        for (int step = 0; step < 8; step++) {
            List<String> nodes = listFragmentNodes();
            runAction(
                    Action.values()[step == 1 ? 0 : random.nextInt(Action.values().length)],
                    nodes.get(random.nextInt(nodes.size())),
                    random);
            readers.add(script.subscribe("q", BEGINNING));
            sendSeconds(random.nextInt(1, 10));
        }
        List<List<Row>> deliveredRows = readers.stream()
                .map(reader -> List.copyOf(reader.getStableRows()))
                .toList();
        script.listNodeNames().forEach(node -> setHeap(node, 32 * SMALL_HEAP_BYTES));
        sendSeconds(20);
        script.cluster.executeSql("ALTER QUERY q RESUME");
        sendSeconds(90);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(30 * SECOND);

        String description = "seed " + seed + ": " + actions + "; " + script.showQueries();
        assertThat(reader.getFailure()).as(description).matches(isDropped ? ".*(was dropped|stopped before).*" : "");
        assertThat(isDropped || reader.getFrontier() == nextSecond * SECOND)
                .as(description)
                .isTrue();
        for (List<Row> rows : deliveredRows) {
            assertThat(reader.getStableRows().size()).as(description).isGreaterThanOrEqualTo(rows.size());
            assertThat(reader.getStableRows().subList(0, rows.size()).equals(rows))
                    .as(description)
                    .isTrue();
        }
        CatalogSnapshot catalog = script.cluster.getCatalog();
        assertThat(catalog.list(QueryEntry.KIND).stream()
                        .filter(version -> version.holdsInput())
                        .count())
                .as(description)
                .isEqualTo(isDropped ? 0 : 1);
        assertThat(listFragmentNodes()).as(description).allMatch(node -> NodeEntry.isActive(catalog, node));
    }

    private void runAction(Action action, String node, SplittableRandom random) {
        actions.add(action + " " + node + " at " + nextSecond);
        SimulatedProcess process = script.world.getProcess(node);
        switch (action) {
            case SEND_BURST -> commitBurst();
            case DROP -> {
                script.cluster.executeSql("DROP QUERY q");
                isDropped = true;
            }
            case REPLACE -> {
                if (!isDropped) {
                    script.cluster.executeSql(REPLACEMENT.replace("-amount", nextSecond + " - amount"));
                }
            }
            case RESUME -> script.cluster.executeSql("ALTER QUERY q RESUME");
            case POWER_OFF -> {
                process.powerOff();
                process.restart();
            }
            case POWER_OFF_ALL -> script.restartNodes();
            case ERASE -> eraseFragments(node);
            case ERASE_ALL -> listFragmentNodes().forEach(this::eraseFragments);
            case CHANGE_HEAP ->
                listFragmentNodes().forEach(name -> setHeap(name, (random.nextBoolean() ? 32 : 1) * SMALL_HEAP_BYTES));
            case DAMAGE_RECORD -> listFragmentNodes().forEach(this::damageOutput);
            case DRAIN -> {
                if (drainCount++ < 2) {
                    drainNode(node);
                }
            }
            case PAUSE -> {
                process.pause();
                sendSeconds(5);
                process.resume();
            }
        }
        // The next statement needs a connection to the catalog.
        script.world.runFor(action.ordinal() > Action.RESUME.ordinal() ? 5 * SECOND : 0);
    }

    private List<String> listFragmentNodes() {
        return PlacedFragment.listFragments(script.cluster.getCatalog()).stream()
                .flatMap(fragment -> fragment.listReplicas().stream())
                .distinct()
                .toList();
    }
}

package org.australis.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Environment;
import org.australis.core.storage.RestoreMarkers;
import org.australis.dataflow.FrontierFile.Content;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class FrontierFileTest {
    private static final int FRAGMENT_COUNT = 40;
    private static final List<String> REPLICAS = List.of("r1-n1", "r2-n1");

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.addProcess("r1-n1", "r1");

    @Test
    void powerLossDuringAWriteKeepsEachFrontierAtItsOldOrNewTime() {
        FrontierFile file = openFile();
        for (long time = 0; time < 200; time += 2) {
            writeContent(file, createContent(time, FRAGMENT_COUNT, REPLICAS));
            // Every other write adds a fragment, and so replaces the file.
            file.writeContent(createContent(time + 1, FRAGMENT_COUNT + (time % 4 == 0 ? 0 : 1), REPLICAS), () -> {});
            world.runFor(time * 20_000);
            process.powerOff();

            file = openFile();
            Collection<DeliveredFrontier> frontiers =
                    file.readContent().frontiers().values();
            assertThat(frontiers).hasSizeGreaterThanOrEqualTo(FRAGMENT_COUNT);
            assertThat(frontiers).extracting(DeliveredFrontier::time).isSubsetOf(time, time + 1);
        }
    }

    @Test
    void updatedTimesAreReadAsIfAllContentWereWritten() {
        FrontierFile file = openFile();
        Content content = createContent(1, FRAGMENT_COUNT, REPLICAS);
        writeContent(file, content);
        Map<FragmentId, DeliveredFrontier> expected = new LinkedHashMap<>(content.frontiers());
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 20; round++) {
            Map<FragmentId, DeliveredFrontier> changes = new LinkedHashMap<>(expected);
            changes.keySet().removeIf(_ -> random.nextInt(8) > 0);
            changes.replaceAll(
                    (_, frontier) -> new DeliveredFrontier(random.nextLong(), frontier.isComplete(), REPLICAS));
            CompletableFuture<Boolean> synced = new CompletableFuture<>();
            file.updateTimes(changes, () -> synced.complete(true));
            world.await(synced, SECOND);
            expected.putAll(changes);
        }
        process.crash();
        assertThat(openFile().readContent()).isEqualTo(new Content(expected, content.listsAllReplicas()));
    }

    @Test
    void damageOfAnyByteMakesTheFileCountAsMissing() {
        writeContent(openFile(), createContent(1, FRAGMENT_COUNT, REPLICAS));
        SimulatedDisk intactDisk = process.getDisk().copy();
        for (int position = 0;
                position < intactDisk.getFileSize(FrontierFile.PATH);
                position += position < 64 ? 1 : 61) {
            process.powerOff();
            process.restoreDisk(intactDisk.copy());
            process.getDisk().corruptFile(FrontierFile.PATH, position);

            assertThat(openFile().readContent()).as("position %d", position).isEqualTo(Content.MISSING);
        }
    }

    @Test
    void rolledBackFileCountsAsMissingUntilItIsWrittenAgain() {
        FrontierFile file = openFile();
        writeContent(file, createContent(1, 1, REPLICAS));
        SimulatedDisk backup = process.getDisk().copy();
        writeContent(file, createContent(2, 1, REPLICAS));
        process.crash();
        process.restoreDisk(backup);

        assertMissingUntilWritten();
    }

    @Test
    void restoredFileCountsAsMissingUntilItIsWrittenAgain() {
        writeContent(openFile(), createContent(1, 1, REPLICAS));
        process.getEnvironment()
                .storage()
                .open(RestoreMarkers.DIRECTORY + "/first")
                .sync(() -> {});
        world.runFor(SECOND);
        process.powerOff();

        assertMissingUntilWritten();
    }

    @Test
    void frontiersAdvanceOnAFullDisk() {
        FrontierFile file = openFile();
        writeContent(file, createContent(1, FRAGMENT_COUNT, REPLICAS));
        process.getDisk().setCapacity(0);

        writeContent(file, createContent(2, FRAGMENT_COUNT, REPLICAS));

        process.powerOff();
        assertThat(openFile().readContent().frontiers().values())
                .hasSize(FRAGMENT_COUNT)
                .containsOnly(new DeliveredFrontier(2, false, REPLICAS));
    }

    @Test
    void entryWhoseReplicasExceedAPageIsStoredAsIncomplete() {
        writeContent(openFile(), createContent(1, 1, Collections.nCopies(100, "r1-n1")));

        process.powerOff();
        assertThat(openFile().readContent().frontiers().values())
                .containsExactly(new DeliveredFrontier(1, false, List.of()));
    }

    private void assertMissingUntilWritten() {
        FrontierFile file = openFile();
        assertThat(file.readContent()).isEqualTo(Content.MISSING);
        writeContent(file, createContent(3, 1, REPLICAS));
        process.crash();
        assertThat(openFile().readContent()).isEqualTo(createContent(3, 1, REPLICAS));
    }

    private FrontierFile openFile() {
        Environment environment = process.start();
        return new FrontierFile(environment.storage(), environment.bootRegisters());
    }

    private void writeContent(FrontierFile file, Content content) {
        CompletableFuture<Boolean> synced = new CompletableFuture<>();
        file.writeContent(content, () -> synced.complete(true));
        world.await(synced, SECOND);
    }

    private static Content createContent(long time, int fragmentCount, List<String> replicas) {
        Map<FragmentId, DeliveredFrontier> frontiers = new LinkedHashMap<>();
        for (int queryId = 0; queryId < fragmentCount; queryId++) {
            frontiers.put(new FragmentId(queryId, 0, 0), new DeliveredFrontier(time, true, replicas));
        }
        return new Content(frontiers, true);
    }
}

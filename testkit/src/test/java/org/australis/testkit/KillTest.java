package org.australis.testkit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.australis.core.io.Storage;
import org.junit.jupiter.api.Test;

class KillTest {
    @Test
    void killLeavesAnyPrefixOfTheQueuedChanges() {
        assertThat(listOutcomes((_, process) -> process.kill()))
                .containsExactlyInAnyOrder("a=1 old=0", "a=12 old=0", "a=32 old=0", "a=32", "a=32 b=", "a=32 b=4");
    }

    @Test
    void deletionThatAKillHasLostNeverReachesTheDisk() {
        assertThat(listOutcomes((world, process) -> {
                    process.kill();
                    boolean wasDeleted = !process.getDisk().listFiles().contains("old");
                    world.runFor(60 * SECOND);
                    process.powerOff();
                    assertThat(process.getDisk().listFiles().contains("old")).isNotEqualTo(wasDeleted);
                }))
                .contains("a=1 old=0");
    }

    @Test
    void killKeepsChangesThatAreOldOrPrecedeASync() {
        assertThat(listOutcomes((world, process) -> {
                    world.runFor(100 * MILLISECOND);
                    process.kill();
                }))
                .containsExactly("a=32 b=4");
        assertThat(listOutcomes((_, process) -> {
                    process.getEnvironment().storage().open("b").sync(() -> {});
                    process.kill();
                }))
                .containsExactly("a=32 b=4");
    }

    @Test
    void killLosesNothingOfAnEarlierRun() {
        assertThat(listOutcomes((_, process) -> {
                    process.restart();
                    process.kill();
                }))
                .containsExactly("a=32 b=4");
    }

    /** Returns the contents of the disk after five unsynced changes and {@code fault}, over many seeds. */
    private static Set<String> listOutcomes(BiConsumer<SimulatedWorld, SimulatedProcess> fault) {
        Set<String> outcomes = new TreeSet<>();
        for (int seed = 0; seed < 100; seed++) {
            SimulatedWorld world = new SimulatedWorld(seed);
            SimulatedProcess process = world.addProcess("node", "region");
            Storage storage = process.start().storage();
            appendText(storage, "old", "0").sync(() -> {});
            appendText(storage, "a", "1").sync(() -> {});
            world.runFor(SECOND);
            appendText(storage, "a", "2").overwrite(0, "3".getBytes(US_ASCII));
            storage.delete("old");
            appendText(storage, "b", "4");
            fault.accept(world, process);
            Storage recoveredStorage = process.start().storage();
            outcomes.add(recoveredStorage.listFiles("").stream()
                    .map(path -> path + "=" + readText(recoveredStorage.open(path)))
                    .collect(Collectors.joining(" ")));
        }
        return outcomes;
    }

    private static Storage.File appendText(Storage storage, String path, String text) {
        Storage.File file = storage.open(path);
        file.append(text.getBytes(US_ASCII), 0, text.length());
        return file;
    }

    private static String readText(Storage.File file) {
        byte[] bytes = new byte[(int) file.size()];
        file.read(0, bytes, 0, bytes.length);
        return new String(bytes, US_ASCII);
    }
}

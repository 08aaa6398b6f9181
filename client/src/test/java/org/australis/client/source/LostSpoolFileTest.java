package org.australis.client.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.concurrent.atomic.AtomicInteger;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;
import org.australis.testkit.FileLoss;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LostSpoolFileTest {
    @ParameterizedTest
    @EnumSource
    void lossOfAnySyncedFileIsReportedUntilTheMarkerIsRemoved(FileLoss loss) {
        for (int fileNumber = 1; fileNumber <= 3; fileNumber++) {
            SimulatedWorld world = new SimulatedWorld(fileNumber);
            SimulatedProcess process = world.addProcess("source", "r1");
            for (int startCount = 0; startCount < 3; startCount++) {
                DurableSpool spool = openSpool(process);
                spool.addEntry(SegmentExtent.NONE, new byte[100]);
                spool.sync(() -> {});
                world.runFor(SECOND);
            }
            String path = "spool/00000000000" + fileNumber;
            loss.applyTo(process.start().storage(), path);
            String markerPath = process.getDisk().listFiles().stream()
                    .filter(file -> file.startsWith("spool/synced-"))
                    .findFirst()
                    .orElseThrow();

            for (int startCount = 0; startCount < 2; startCount++) {
                assertThatThrownBy(() -> openSpool(process))
                        .hasMessageContainingAll("the spool is damaged", path, markerPath);
            }

            Storage storage = process.start().storage();
            storage.delete(path);
            storage.delete(markerPath);
            assertThatThrownBy(() -> openSpool(process))
                    .hasMessageContainingAll("the spool is damaged", "sync-markers/synced-spool");
            process.start().storage().delete("sync-markers/synced-spool");
            openSpool(process).sync(() -> {});
            world.runFor(SECOND);
            assertThat(openSpool(process).listWrittenEntries()).hasSize(2);
        }
    }

    @Test
    void powerLossAtAnyTimeIsNotDamage() {
        for (int seed = 0; seed < 200; seed++) {
            SimulatedWorld world = new SimulatedWorld(seed);
            SimulatedProcess process = world.addProcess("source", "r1");
            AtomicInteger syncedLength = new AtomicInteger();
            for (int length = 1; length <= 10; length++) {
                DurableSpool spool = openSpool(process);
                int expectedLength = syncedLength.get();
                if (expectedLength > 0) {
                    assertThat(spool.listWrittenEntries()).anyMatch(entry -> entry.length() == expectedLength);
                }
                spool.listWrittenEntries().stream()
                        .filter(entry -> entry.length() < expectedLength)
                        .forEach(entry -> entry.release(true));
                Spool.Entry entry = spool.addEntry(SegmentExtent.NONE, new byte[length]);
                spool.sync(() -> syncedLength.set(entry.length()));
                world.runFor((seed * length) % 17 * MILLISECOND);
                if ((seed + length) % 3 != 0) {
                    process.powerOff();
                }
            }
        }
    }

    private static DurableSpool openSpool(SimulatedProcess process) {
        Environment environment = process.start();
        return new DurableSpool(environment.storage(), "spool", environment.scheduler());
    }
}

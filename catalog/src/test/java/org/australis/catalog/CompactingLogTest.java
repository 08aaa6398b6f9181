package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.australis.core.storage.FileFormat;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class CompactingLogTest {
    private static final FileFormat FORMAT = new FileFormat("TEST", 1);

    @Test
    void truncatedFileYieldsNeitherAPrefixNorAnOlderGeneration() {
        for (int removedBytes = 1; removedBytes < 60; removedBytes++) {
            SimulatedWorld world = new SimulatedWorld(removedBytes);
            SimulatedProcess process = world.addProcess("node", "r1");
            CompactingLog log = restartLog(process);
            log.compact(new byte[] {1});
            world.runFor(SECOND);
            log.compact(new byte[] {2});
            log.append(new byte[] {3});
            log.runWhenDurable(() -> {});
            world.runFor(SECOND);
            process.powerOff();

            log = restartLog(process);
            String path = process.getDisk().listFiles().getLast();
            process.getEnvironment()
                    .storage()
                    .open(path)
                    .truncate(Math.max(0, process.getDisk().getFileSize(path) - removedBytes));

            assertThat(log.recover()).as("%d bytes removed", removedBytes).isEmpty();
        }
    }

    @Test
    void powerLossAtAnyTimeKeepsTheLastDurableRecord() {
        for (int seed = 0; seed < 300; seed++) {
            SimulatedWorld world = new SimulatedWorld(seed);
            SimulatedProcess process = world.addProcess("node", "r1");
            CompactingLog log = restartLog(process);
            AtomicInteger durableValue = new AtomicInteger();
            log.compact(new byte[] {0});
            world.runFor(SECOND);
            for (int index = 1; index <= 1 + seed % 20; index++) {
                int value = index;
                if (value % 3 == 0) {
                    log.compact(new byte[] {(byte) value});
                } else {
                    log.append(new byte[] {(byte) value});
                }
                log.runWhenDurable(() -> durableValue.set(value));
                world.runFor((1 + seed % 5) * MILLISECOND);
            }
            process.powerOff();

            assertThat((int) restartLog(process).recover().getLast()[0]).isGreaterThanOrEqualTo(durableValue.get());
        }
    }

    @Test
    void recordThatIsRecoveredAfterAFailedSyncSurvivesAPowerLoss() {
        SimulatedWorld world = new SimulatedWorld(1);
        SimulatedProcess process = world.addProcess("node", "r1");
        CompactingLog log = restartLog(process);
        log.compact(new byte[] {1});
        world.runFor(SECOND);
        process.getDisk().failNextSync(_ -> true);
        log.append(new byte[] {2});
        log.runWhenDurable(() -> {});
        world.runFor(SECOND);

        log = restartLog(process);
        List<byte[]> recoveredRecords = log.recover();
        log.runWhenDurable(() -> {});
        world.runFor(SECOND);
        process.powerOff();

        assertThat(process.getDisk().getFailedSyncCount()).isOne();
        assertThat(restartLog(process).recover()).hasSize(2).containsExactlyElementsOf(recoveredRecords);
    }

    private static CompactingLog restartLog(SimulatedProcess process) {
        return new CompactingLog(process.start().storage(), "log", FORMAT);
    }
}

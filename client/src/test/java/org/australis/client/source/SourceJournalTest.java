package org.australis.client.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.io.Environment;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class SourceJournalTest {
    @Test
    void theLastSyncedCursorSurvivesReleasesAndRestarts() {
        SimulatedWorld world = new SimulatedWorld(1);
        SimulatedProcess process = world.addProcess("source", "r1");
        AtomicInteger syncedCursor = new AtomicInteger();
        for (int cursor = 1; cursor <= 100; cursor++) {
            Environment environment = process.start();
            SourceJournal journal = new SourceJournal(environment.storage(), "t", environment.scheduler());
            assertThat(Integer.parseInt("0" + journal.getRecovery().cursor()))
                    .isBetween(syncedCursor.get(), cursor - 1);
            int newCursor = cursor;
            journal.holdRows(Batch.EMPTY, String.valueOf(cursor), () -> syncedCursor.set(newCursor));
            journal.releaseHeldRows(Timestamps.END);
            world.runFor(Timestamps.MILLISECOND * (cursor % 10) * (cursor % 10));
        }
        assertThat(syncedCursor.get()).isGreaterThan(90);
    }

    @Test
    void theLastCursorSurvivesALaterBatchWithoutOne() {
        SimulatedWorld world = new SimulatedWorld(1);
        SimulatedProcess process = world.addProcess("source", "r1");
        Environment environment = process.start();
        SourceJournal journal = new SourceJournal(environment.storage(), "t", environment.scheduler());
        BatchBuilder laterRow = new BatchBuilder(Schema.of(), 1);
        laterRow.endRow(100);
        journal.holdRows(laterRow.build(), "first", () -> {});
        journal.holdRows(Batch.EMPTY, "second", () -> {});
        journal.holdRows(Batch.EMPTY, "", () -> {});

        journal.releaseHeldRows(50);
        world.runFor(Timestamps.SECOND);
        journal.sync(() -> {});
        world.runFor(Timestamps.SECOND);

        environment = process.start();
        assertThat(new SourceJournal(environment.storage(), "t", environment.scheduler())
                        .getRecovery()
                        .cursor())
                .isEqualTo("second");
    }
}

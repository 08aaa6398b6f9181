package org.australis.ingest.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.io.Capacities;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.protocol.source.LogOutline;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** The indexes of full chunks of all logs would take twice the heap. */
class IndexMemoryTest {
    private static final long HEAP_BYTES = 8 << 20;
    private static final int LOG_COUNT = 32;
    private static final int ENTRY_COUNT = 5_000;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Environment environment = startProcess(world);
    private final List<EntryLog> logs = IntStream.range(0, LOG_COUNT)
            .mapToObj(index ->
                    new EntryLog(environment, "log" + index, 32 << 20, LogOutline.EMPTY, BEGINNING, _ -> false, null))
            .toList();

    @Test
    void logsThatGrowTogetherFitTheHeap() {
        syncLogs();
        for (int index = 1; index <= ENTRY_COUNT; index++) {
            for (EntryLog log : logs) {
                log.append(EncodedEntry.encode(new LogEntry.Fence(index)));
            }
            assertThat(countIndexBytes()).isLessThan(HEAP_BYTES / 2);
        }
        assertEntriesAreReadable();
    }

    @Test
    void idleLogsUnloadTheirIndexes() {
        syncLogs();
        for (EntryLog log : logs) {
            for (int index = 1; index <= 4_100; index++) {
                log.append(EncodedEntry.encode(new LogEntry.Fence(index)));
            }
            syncLogs();
        }
        assertThat(countIndexBytes()).isLessThan(HEAP_BYTES / 2);
        assertEntriesAreReadable();
    }

    private void assertEntriesAreReadable() {
        syncLogs();
        for (EntryLog log : logs) {
            for (int index = 1; index <= log.getLastIndex(); index += 97) {
                assertThat(log.readEntry(index).entry()).isEqualTo(new LogEntry.Fence(index));
            }
        }
    }

    private void syncLogs() {
        logs.forEach(log -> log.sync(() -> {}));
        world.runFor(SECOND);
    }

    private long countIndexBytes() {
        return environment.heap().getBytes(HeapBudget.Holder.INGEST_BUFFERS)
                + environment.heap().getBytes(HeapBudget.Holder.INGEST_INDEXES);
    }

    private static Environment startProcess(SimulatedWorld world) {
        Capacities defaults = Capacities.DEFAULT;
        world.setCapacities(new Capacities(
                defaults.stepRowCount(),
                defaults.creditBytes(),
                defaults.blockBytes(),
                defaults.chunkBytes(),
                defaults.spoolQuotaBytes(),
                HEAP_BYTES));
        return world.addProcess("node", "region").start();
    }
}

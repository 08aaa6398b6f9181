package org.australis.ingest.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.io.Environment;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.LogOutline;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class DamagedIndexTest {
    private static final String FIRST_PATH = "log/0000000000000000001.log";

    @Test
    void logIsSyncedAlthoughItsLastRemainingChunkHasADamagedIndex() {
        SimulatedWorld world = new SimulatedWorld(1);
        SimulatedProcess process = world.addProcess("node", "region");
        Environment environment = process.start();
        Chunk chunk = Chunk.create(environment.storage(), FIRST_PATH, 1, Timestamps.BEGINNING, LogOutline.EMPTY);
        chunk.append(EncodedEntry.encode(new LogEntry.Fence(1)));
        chunk.seal();
        chunk.sync(chunk::unload);
        Chunk emptyChunk = Chunk.create(
                environment.storage(), "log/0000000000000000002.log", 2, Timestamps.BEGINNING, LogOutline.EMPTY);
        emptyChunk.sync(emptyChunk::unload);
        world.runFor(SECOND);
        process.getDisk().corruptFile(FIRST_PATH, chunk.getSealedEntryBytes() + RecordFile.RECORD_OVERHEAD_BYTES);

        EntryLog log = new EntryLog(
                environment, "log", 1 << 20, new LogOutline(List.of(), 1), Timestamps.BEGINNING, _ -> false, null);
        log.sync(() -> {
            log.append(EncodedEntry.encode(new LogEntry.Fence(2)));
            log.sync(() -> {});
        });
        world.runFor(SECOND);

        assertThat(log.getSyncedIndex()).isEqualTo(2);
    }
}

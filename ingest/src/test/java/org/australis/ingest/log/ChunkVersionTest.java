package org.australis.ingest.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.australis.core.io.Environment;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.storage.RestoreMarkers;
import org.australis.core.wire.WireReader;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.Term;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An unsealed chunk of format version 1, whose records have no {@link EntryHeader}. */
class ChunkVersionTest {
    private static final String PATH = "log/0000000000000000001.log";
    private static final int ENTRY_COUNT = 4;
    private static final Term LATER_TERM = new Term(1, 2, 7);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.addProcess("node", "region");
    private final Environment environment = process.start();
    private final List<Long> positions = new ArrayList<>();

    @BeforeEach
    void writeChunk() {
        writeChunk(PATH, 1, ChunkVersionTest::createEntry);
    }

    @Test
    void logContinuesInANewChunk() {
        EntryLog log = openLog();
        log.append(createEntry(ENTRY_COUNT + 1));

        assertThat(log.findChunkStart(ENTRY_COUNT + 1)).isEqualTo(ENTRY_COUNT + 1);
        for (int index = 1; index <= ENTRY_COUNT + 1; index++) {
            assertThat(log.readEntry(index).bytes())
                    .isEqualTo(createEntry(index).bytes());
        }
    }

    @Test
    void copiedRecordsOfEitherVersionGetTheirEntryHeaders() {
        EntryLog log = openLog();
        log.append(createEntry(ENTRY_COUNT + 1));
        Chunk copy = Chunk.create(environment.storage(), "copy", 1, BEGINNING, new LogOutline(List.of(), 0));
        for (int index = 1; index <= ENTRY_COUNT + 1; index++) {
            RecordBlock block = world.await(
                            log.createReader(log.findRange(index, index + 1, 1)).prepareRead(), SECOND)
                    .get();
            copy.appendRecord(block, block.getEntries().getFirst());
        }

        RecordFile file = RecordFile.open(environment.storage(), "copy", FileFormats.INGEST_LOG);
        for (int index = 1; index <= ENTRY_COUNT + 1; index++) {
            byte[] payload = file.read(copy.findRange(index, index + 1, 1).position());
            assertThat(EntryHeader.read(new WireReader(payload)).index()).isEqualTo(index);
            assertThat(EntryHeader.removeHeader(payload))
                    .isEqualTo(createEntry(index).bytes());
        }
    }

    @Test
    void entriesAfterADamagedOneAreKept() {
        process.getDisk().corruptFile(PATH, positions.get(1) + RecordFile.RECORD_OVERHEAD_BYTES);
        EntryLog log = openLog();

        assertThat(log.getGaps()).containsExactly(new LogGap(2, 3, BEGINNING));
        assertThat(log.readEntry(3).bytes()).isEqualTo(createEntry(3).bytes());
    }

    @Test
    void entriesAfterSeveralDamagedOnesAreKeptWithoutTheIndex() {
        sealChunkAndDamageIndex();
        damageSecondAndThirdEntry();
        EntryLog log = openLog(ENTRY_COUNT + 1);

        assertThat(log.getGaps()).containsExactly(new LogGap(2, 4, BEGINNING));
        assertThat(log.readEntry(4).bytes()).isEqualTo(createEntry(4).bytes());
    }

    @Test
    void entriesAfterSeveralDamagedOnesAreKeptOnceTheChunkIsRewritten() {
        EntryLog log = openLog();
        log.append(createEntry(ENTRY_COUNT + 1));
        new ChunkUpgrader(environment, log, "copy").poll(new LogOutline(List.of(), ENTRY_COUNT + 1));
        world.runFor(SECOND);
        for (int index = 1; index <= ENTRY_COUNT; index++) {
            positions.set(index - 1, log.findRange(index, index + 1, 1).position());
        }
        long entriesEnd = positions.getFirst()
                + log.findRange(1, ENTRY_COUNT + 1, 1 << 20).byteCount();
        log.sync(log::close);
        world.runFor(SECOND);
        // Without its index and summary, the chunk equals an unsealed one.
        environment.storage().open(PATH).truncate(entriesEnd);
        damageSecondAndThirdEntry();

        EntryLog damagedLog = openLog(ENTRY_COUNT + 1);
        assertThat(damagedLog.getGaps()).containsExactly(new LogGap(2, 4, BEGINNING));
        assertThat(damagedLog.readEntry(4).bytes()).isEqualTo(createEntry(4).bytes());
    }

    /** No stored value gives the index of the last entry. */
    @Test
    void damageBeforeTheRewritingLeavesAGapAndAnUnrepairedFile() {
        damageSecondAndThirdEntry();

        assertThat(openLog().getGaps()).containsExactly(new LogGap(2, ENTRY_COUNT + 1, BEGINNING));
        assertThat(process.getDisk().listFiles()).contains(PATH + ".unrepaired");
    }

    @Test
    void entriesAfterSeveralDamagedOnesAreKeptIfTheCheckpointEndsAmongThem() {
        RecordFile file = RecordFile.open(environment.storage(), PATH, new FileFormat("AILG", 1));
        file.append(createEntry(ENTRY_COUNT + 1).bytes());
        file.append(createEntry(ENTRY_COUNT + 2).bytes());
        file.sync(file::close);
        world.runFor(SECOND);
        damageSecondAndThirdEntry();

        EntryLog log = openLog(ENTRY_COUNT + 1);

        assertThat(log.getGaps()).containsExactly(new LogGap(2, 4, BEGINNING));
        for (int index = 4; index <= ENTRY_COUNT + 2; index++) {
            assertThat(log.readEntry(index).bytes())
                    .isEqualTo(createEntry(index).bytes());
        }
    }

    @Test
    void summaryAfterADamagedIndexIsNoEntry() {
        sealChunkAndDamageIndex();

        assertThat(openLog(ENTRY_COUNT + 1).getGaps()).isEmpty();
    }

    /** A new term has replaced the entries from index 3 on, after a backup had copied both chunks. */
    @Test
    void chunkThatContinuesReplacedEntriesIsNotUsed() {
        writeSecondChunk();

        assertThat(openLogAfterTermStart(3).getGaps())
                .extracting(LogGap::firstIndex, LogGap::endIndex)
                .containsExactly(tuple(3L, 2L * ENTRY_COUNT + 1));
    }

    /** The backup has copied the checkpoint and the second chunk before the new term, and the first chunk after it. */
    @Test
    void chunkAfterTheCheckpointIsNotUsedIfItRepeatsASegment() {
        writeSecondChunk();
        environment.storage().delete(PATH);
        writeChunk(
                PATH,
                1,
                index -> index == 3
                        ? EncodedEntry.encode(new LogEntry.TermStart(LATER_TERM))
                        : createEntry(index > 3 ? index + 1 : index));
        environment.storage().open(RestoreMarkers.DIRECTORY + "/1").close();

        assertThat(openLog(2).getLastIndex()).isEqualTo(ENTRY_COUNT);
    }

    /** The new term has shifted the resent segments by {@code shift}: the second chunk then repeats one, or has one that never committed. */
    @ParameterizedTest
    @CsvSource({"0, 8, 5", "1, 8, 0", "0, 7, 0"})
    void chunkOfARestoredCopyIsNotUsedIfItsSegmentsAreContradicted(
            int shift, long committedEnd, long expectedChunkStart) {
        writeSecondChunk();
        environment.storage().delete(PATH);
        writeChunk(
                PATH,
                1,
                index -> index == 3
                        ? EncodedEntry.encode(new LogEntry.TermStart(LATER_TERM))
                        : createEntry(index > 3 ? index + shift : index));
        environment.storage().open(RestoreMarkers.DIRECTORY + "/1").close();
        LogOutline checkpoint = new LogOutline(List.of(new LogPosition(LATER_TERM, 3)), 2 * ENTRY_COUNT);

        EntryLog log = new EntryLog(
                environment, "log", 1 << 20, checkpoint, BEGINNING, segment -> segment.to() <= committedEnd, null);

        assertThat(log.findChunkStart(1)).isOne();
        assertThat(log.findChunkStart(ENTRY_COUNT + 1)).isEqualTo(expectedChunkStart);
    }

    private void writeSecondChunk() {
        writeChunk("log/0000000000000000005.log", ENTRY_COUNT + 1, ChunkVersionTest::createEntry);
    }

    private void writeChunk(String path, int firstIndex, IntFunction<EncodedEntry> entryFactory) {
        RecordFile file = RecordFile.open(environment.storage(), path, new FileFormat("AILG", 1));
        file.append(Chunk.encodeHeader(firstIndex, BEGINNING));
        for (int index = firstIndex; index < firstIndex + ENTRY_COUNT; index++) {
            positions.add(file.append(entryFactory.apply(index).bytes()));
        }
        file.sync(file::close);
        world.runFor(SECOND);
    }

    private EntryLog openLogAfterTermStart(long index) {
        LogOutline checkpoint = new LogOutline(List.of(new LogPosition(LATER_TERM, index)), 2 * ENTRY_COUNT);
        return new EntryLog(environment, "log", 1 << 20, checkpoint, BEGINNING, _ -> true, null);
    }

    private void damageSecondAndThirdEntry() {
        positions
                .subList(1, 3)
                .forEach(position -> process.getDisk().corruptFile(PATH, position + RecordFile.RECORD_OVERHEAD_BYTES));
    }

    private void sealChunkAndDamageIndex() {
        long indexPosition = process.getDisk().getFileSize(PATH);
        EntryLog log = openLog();
        log.append(createEntry(ENTRY_COUNT + 1));
        log.sync(log::close);
        world.runFor(SECOND);
        // The damaged file header makes the salvage run at the opening, instead of after a read.
        process.getDisk().corruptFile(PATH, 0);
        process.getDisk().corruptFile(PATH, indexPosition + RecordFile.RECORD_OVERHEAD_BYTES);
    }

    private EntryLog openLog() {
        return openLog(ENTRY_COUNT);
    }

    private EntryLog openLog(long checkpointIndex) {
        return new EntryLog(
                environment,
                "log",
                1 << 20,
                new LogOutline(List.of(), checkpointIndex),
                BEGINNING,
                segment -> segment.to() <= checkpointIndex,
                null);
    }

    private static EncodedEntry createEntry(int index) {
        return EncodedEntry.encode(LogEntry.Segment.createEmpty(StreamSet.fromIndexes(0), index - 1L, index, false));
    }
}

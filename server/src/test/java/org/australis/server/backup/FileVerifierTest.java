package org.australis.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.batch.Batch;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.storage.ImmutableFileWriter;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.feed.Segment;
import org.australis.ingest.RetainedCopy;
import org.australis.ingest.log.LogGap;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.server.backup.BackupMethods.PartitionGap;
import org.australis.server.backup.Manifest.StoredFile;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record covers the times 0 to 3, with one block for each. */
class FileVerifierTest {
    private static final String DIRECTORY = "fragments/1-0-0/output-0/stable/";
    private static final String OPEN_NAME = "000000000000.log";
    private static final String SEALED_NAME = "000000000000_0_3.log";
    private static final int NO_DAMAGE = -1;
    private static final List<FragmentStatus> REPLICAS = List.of(new FragmentStatus(
            1,
            0,
            0,
            "n0",
            FeedState.STABLE,
            3,
            3,
            3,
            0,
            List.of(),
            0,
            0,
            0,
            "",
            false,
            false,
            true,
            false,
            null,
            new ClusterStatus.Cost(0, 0, null)));

    private final Storage storage = createStorage();
    private final CopyFaults faults = new CopyFaults();

    @TempDir
    Path backupDirectory;

    @ParameterizedTest
    @CsvSource({OPEN_NAME + ", 0", OPEN_NAME + ", 2", SEALED_NAME + ", 0", SEALED_NAME + ", 1", SEALED_NAME + ", 2"})
    void damagedBlockNeverReplacesItsIntactCopy(String name, int damagedTime) {
        List<StoredFile> previous = List.of(storeFile(OPEN_NAME, 0, 3, NO_DAMAGE));
        List<StoredFile> files = List.of(storeFile(name, 0, 3, damagedTime));

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> verifyFiles(previous, files)).hasMessageContaining(DIRECTORY);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missingOrEmptyFileNeverReplacesItsIntactCopy(boolean isEmpty) {
        List<StoredFile> previous = List.of(storeFile(OPEN_NAME, 0, 3, NO_DAMAGE));
        List<StoredFile> files =
                isEmpty ? List.of(new StoredFile(DIRECTORY + SEALED_NAME, 0, "", List.of())) : List.of();

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> verifyFiles(previous, files))
                    .hasMessageContainingAll(DIRECTORY, "use another directory");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void truncatedSealedFileNeverReplacesItsIntactCopy(int remainingBlockCount) {
        List<StoredFile> previous = List.of(storeFile(SEALED_NAME, 0, 3, NO_DAMAGE));
        List<StoredFile> files = List.of(storeFile(SEALED_NAME, 0, remainingBlockCount, NO_DAMAGE));

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> verifyFiles(previous, files)).hasMessageContaining("use another directory");
        }
    }

    /** The second attempt selects this replica again only if the others are damaged too. */
    @ParameterizedTest
    @ValueSource(strings = {"missing", "empty", "truncated"})
    void firstBackupTakesAnIncompleteRecordOnlyAtTheSecondAttempt(String damage) {
        List<StoredFile> files = switch (damage) {
            case "missing" -> List.of();
            case "empty" -> List.of(new StoredFile(DIRECTORY + SEALED_NAME, 0, "", List.of()));
            default -> List.of(storeFile(SEALED_NAME, 0, 1, NO_DAMAGE));
        };

        assertThatThrownBy(() -> verifyFiles(List.of(), files)).hasMessageContaining("has damage");
        assertThatCode(() -> verifyFiles(List.of(), files)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void outputBeforeTheStartOfTheRecordIsNotCompared(long recordStart, boolean isRefused) {
        FileVerifier verifier = new FileVerifier(
                new BlockStore(backupDirectory),
                List.of(storeFile(OPEN_NAME, 0, 3, NO_DAMAGE)),
                faults,
                Map.of(new FragmentId(1, 0, 0), recordStart),
                Map.of());

        Throwable error = catchThrowable(
                () -> verifier.verifyFiles("n0", REPLICAS, List.of(storeFile(OPEN_NAME, 1, 3, NO_DAMAGE))));

        assertThat(error != null).isEqualTo(isRefused);
    }

    /** A running replica may be behind the one that the previous backup has copied. */
    @ParameterizedTest
    @CsvSource({"-1, false", "3, false", "4, true"})
    void laterOutputOfThePreviousBackupIsKeptIfTheReplicaCannotComputeIt(long outputLimit, boolean isRefused) {
        FileVerifier verifier = new FileVerifier(
                new BlockStore(backupDirectory),
                List.of(storeFile(OPEN_NAME, 0, 5, NO_DAMAGE)),
                faults,
                Map.of(),
                outputLimit < 0 ? Map.of() : Map.of(new FragmentId(1, 0, 0), outputLimit));

        Throwable error = catchThrowable(
                () -> verifier.verifyFiles("n0", REPLICAS, List.of(storeFile(OPEN_NAME, 0, 3, NO_DAMAGE))));

        assertThat(error == null ? "" : error.getMessage()).matches(isRefused ? ".*use another directory.*" : "");
    }

    @Test
    void previousFileWithADamagedBlockStillProtectsItsOtherRows() {
        byte[] bytes = new BlockStore(backupDirectory)
                .readBlock(storeFile(OPEN_NAME, 0, 3, NO_DAMAGE).blockHashes().getFirst());
        StoredFile firstBlock = storeBytes(DIRECTORY + OPEN_NAME, Arrays.copyOf(bytes, BackupMethods.BLOCK_BYTES));
        StoredFile previous = new StoredFile(
                firstBlock.path(),
                firstBlock.size() + 1,
                "",
                List.of(firstBlock.version(), BlockStore.computeHash(new byte[1])));

        assertThatThrownBy(() -> verifyFiles(List.of(previous), List.of()))
                .hasMessageContaining("use another directory");
    }

    /** The damage may be the zeros of a temporary read error. */
    @Test
    void onlyAnIntactFileKeepsItsVersion() {
        List<StoredFile> files =
                List.of(storeFile(OPEN_NAME, 0, 3, 1), storeFile("000000000001.repair", 1, 2, NO_DAMAGE));

        assertThat(new FileVerifier(new BlockStore(backupDirectory), List.of(), faults, Map.of(), Map.of())
                        .verifyFiles("n0", REPLICAS, files))
                .extracting(StoredFile::version)
                .containsExactly("", files.getLast().version());
    }

    @Test
    void gapThatThePreviousBackupHasTooIsTaken() {
        List<StoredFile> files = List.of(storeFile("000000000000_1_3.log", 1, 3, NO_DAMAGE));

        assertThatCode(() -> verifyFiles(files, files)).doesNotThrowAnyException();
    }

    @Test
    void damagedBlockThatNoCopyHasIsTakenAtTheSecondAttempt() {
        List<StoredFile> previous = List.of(storeFile(OPEN_NAME, 0, 2, NO_DAMAGE));
        List<StoredFile> files = List.of(storeFile(OPEN_NAME, 0, 3, 2));

        assertThatThrownBy(() -> verifyFiles(previous, files)).hasMessageContaining("has damage");
        assertThatCode(() -> verifyFiles(previous, files)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void repairedBlockIsNoDamage(int damagedTime) {
        List<StoredFile> previous = List.of(storeFile(OPEN_NAME, 0, 3, NO_DAMAGE));
        List<StoredFile> files = List.of(
                storeFile(OPEN_NAME, 0, 3, damagedTime),
                storeFile("000000000001.repair", damagedTime, damagedTime + 1, NO_DAMAGE));

        assertThatCode(() -> verifyFiles(previous, files)).doesNotThrowAnyException();
    }

    /** The previous backup has a sealed chunk with the entries 5 to 7. */
    @ParameterizedTest
    @CsvSource({"1, 5, false", "1, 6, true", "6, 7, true", "7, 12, true", "8, 12, false"})
    void lostEntriesAreRefusedIfThePreviousBackupHasOne(long firstIndex, long endIndex, boolean isRefused) {
        PartitionId partition = new PartitionId("t", "r1");
        String path = RetainedCopy.formatRestoredDirectory(partition) + "/log/0000000000000000005.log";
        RecordFile records = RecordFile.open(storage, path, FileFormats.INGEST_LOG);
        // A header, three entries, and the index.
        List.of(5, 1, 1, 1, 0xFF).forEach(tag -> records.append(new byte[] {tag.byteValue()}));
        records.close();
        FileVerifier verifier = new FileVerifier(
                new BlockStore(backupDirectory),
                List.of(storeBytes(path, readBytes(path))),
                faults,
                Map.of(),
                Map.of());

        Throwable error = catchThrowable(
                () -> verifier.verifyGap("n0", new PartitionGap(partition, new LogGap(firstIndex, endIndex, 0))));

        assertThat(error == null ? "" : error.getMessage()).matches(isRefused ? ".*has lost entries.*" : "");
    }

    private static Storage createStorage() {
        SimulatedProcess process = new SimulatedWorld(1).addProcess("n0", "r1");
        process.start(_ -> {});
        return process.getEnvironment().storage();
    }

    private void verifyFiles(List<StoredFile> previous, List<StoredFile> files) {
        new FileVerifier(new BlockStore(backupDirectory), previous, faults, Map.of(), Map.of())
                .verifyFiles("n0", REPLICAS, files);
    }

    @ParameterizedTest
    @ValueSource(strings = {"intact", "damaged", "truncated"})
    void stateFileIsAcceptedOnlyIfItIsIntact(String condition) {
        ImmutableFile file;
        try (ImmutableFileWriter writer = new ImmutableFileWriter(storage.getBlobStorage())) {
            writer.appendBytes(new byte[10_000], 0, 10_000);
            file = writer.finishFile();
        }
        SimulatedWorld world = new SimulatedWorld(1);
        Environment environment = world.addProcess("a", "region").start();
        world.await(ImmutableFile.saveFiles(environment, "state", List.of(file)), Timestamps.SECOND);
        Storage.File saved = environment.storage().open(ImmutableFile.formatPath("state", file.getId()));
        byte[] bytes = new byte[condition.equals("truncated") ? 2 * ImmutableFile.PAGE_BYTES : (int) saved.size()];
        saved.read(0, bytes, 0, bytes.length);
        bytes[5000] = (byte) (condition.equals("damaged") ? 1 : 0);
        String path = ImmutableFile.formatPath(new FragmentId(1, 0, 0).toStateDirectory(), file.getId());
        List<StoredFile> files = List.of(storeFile(SEALED_NAME, 0, 3, NO_DAMAGE), storeBytes(path, bytes));

        if (condition.equals("intact")) {
            assertThatCode(() -> verifyFiles(List.of(), files)).doesNotThrowAnyException();
        } else {
            assertThatThrownBy(() -> verifyFiles(List.of(), files)).hasMessageContaining("has damage in " + path);
        }
    }

    private StoredFile storeFile(String name, int from, int to, int damagedTime) {
        storage.delete(name);
        RecordFile records = RecordFile.open(storage, name, FileFormats.OUTPUT_LOG);
        long damagedEnd = 0;
        for (int time = from; time < to; time++) {
            WireWriter payload = new WireWriter();
            payload.writeList(
                    List.of(Segment.create(time, time + 1, Batch.EMPTY, List.of())),
                    (writer, segment) -> segment.write(writer));
            records.append(payload.toChunks());
            damagedEnd = time == damagedTime ? records.size() : damagedEnd;
        }
        records.close();
        byte[] bytes = readBytes(name);
        if (damagedTime != NO_DAMAGE) {
            bytes[Math.toIntExact(damagedEnd - 1)] ^= 1;
        }
        return storeBytes(DIRECTORY + name, bytes);
    }

    private byte[] readBytes(String path) {
        Storage.File file = storage.open(path);
        byte[] bytes = new byte[Math.toIntExact(file.size())];
        file.read(0, bytes, 0, bytes.length);
        file.close();
        return bytes;
    }

    private StoredFile storeBytes(String path, byte[] bytes) {
        String hash = BlockStore.computeHash(bytes);
        new BlockStore(backupDirectory).writeBlock(hash, bytes);
        return new StoredFile(path, bytes.length, hash, List.of(hash));
    }
}

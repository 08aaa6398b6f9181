package org.australis.simulation.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireWriter;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFileRecoveryTest {
    private static final FileFormat FORMAT = new FileFormat("TEST", 1);
    private static final String PATH = "records";

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.addProcess("node", "r1");

    @Test
    void everyFlippedBitAndEveryTruncationOfSyncedDataIsDamage() {
        RecordFile file = RecordFile.open(process.start().storage(), PATH, FORMAT);
        List.of("first", "", "last").forEach(text -> file.append(encode(text)));
        AtomicBoolean synced = new AtomicBoolean();
        file.sync(() -> synced.set(true));
        world.runUntil(synced::get, SECOND);
        process.powerOff();
        SimulatedDisk intactDisk = process.getDisk().copy();
        long size = intactDisk.getFileSize(PATH);

        for (long position = 0; position < size; position++) {
            restoreDisk(intactDisk);
            process.getDisk().corruptFile(PATH, position);
            assertDamageIsReported(size);
            restoreDisk(intactDisk);
            process.getEnvironment().storage().open(PATH).truncate(Math.max(1, position));
            assertDamageIsReported(Math.max(1, position));
        }
    }

    @Test
    void crashesAndFailedSyncsAreNeverTakenForDamageAndLoseNoConfirmedRecord() {
        SplittableRandom random = world.createRandom();
        List<String> confirmedRecords = new ArrayList<>();
        RecordFile.open(process.start().storage(), PATH, FORMAT).sync(() -> {});
        world.runFor(SECOND);
        for (int round = 0; round < 5000; round++) {
            List<String> records = new ArrayList<>();
            List<Long> positions = new ArrayList<>();
            RecordFile file = RecordFile.open(process.getEnvironment().storage(), PATH, FORMAT);
            file.recover((position, payload) -> {
                positions.add(position);
                records.add(new String(payload, StandardCharsets.UTF_8));
            });
            assertThat(records.stream().limit(confirmedRecords.size())).containsExactlyElementsOf(confirmedRecords);

            if (random.nextInt(3) == 0) {
                process.getDisk().failNextSync(_ -> random.nextBoolean());
            }
            for (int count = random.nextInt(3); count > 0; count--) {
                records.add("record " + round);
                positions.add(file.append(encode(records.getLast())));
            }
            file.sync(() -> confirmedRecords.addAll(records.subList(confirmedRecords.size(), records.size())));
            world.runFor(random.nextLong(4 * MILLISECOND));
            if (process.isRunning() && !records.isEmpty() && random.nextInt(4) == 0) {
                int recordCount = random.nextInt(records.size());
                file.truncate(positions.get(recordCount));
                records.subList(recordCount, records.size()).clear();
                confirmedRecords
                        .subList(Math.min(recordCount, confirmedRecords.size()), confirmedRecords.size())
                        .clear();
                file.sync(() -> {});
                world.runFor(random.nextLong(6 * MILLISECOND));
            }
            if (random.nextBoolean()) {
                process.powerOff();
            }
            process.crash();
            process.start();
        }
        assertThat(process.getDisk().getFailedSyncCount()).isGreaterThan(100);
    }

    @Test
    void fileOfTheFirstReleaseOpensWhole() {
        Storage storage = process.start().storage();
        byte[] bytes = encodeReleasedFile("first", "second");
        storage.open(PATH).append(bytes, 0, bytes.length);

        assertThat(recoverRecords()).containsExactly("first", "second");

        process.getDisk().corruptFile(PATH, 18);
        assertDamageIsReported(process.getDisk().getFileSize(PATH));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10, 12})
    void flippedBitInTheLastRecordOfTheFirstReleaseIsDamage(int distanceFromEnd) {
        byte[] bytes = encodeReleasedFile("first", "last");
        process.start().storage().open(PATH).append(bytes, 0, bytes.length);
        process.getDisk().corruptFile(PATH, bytes.length - distanceFromEnd);

        assertDamageIsReported(bytes.length);
    }

    @Test
    void truncatedSyncedRecordOfTheFirstReleaseIsDamage() {
        byte[] bytes = encodeReleasedFile("first", "synced");
        Storage.File file = process.start().storage().open(PATH);
        file.append(bytes, 0, bytes.length);
        file.sync(() -> file.truncate(bytes.length - 1));
        world.runFor(Timestamps.SECOND);

        assertDamageIsReported(bytes.length - 1);
    }

    private void restoreDisk(SimulatedDisk disk) {
        process.restoreDisk(disk.copy());
        process.start();
    }

    private void assertDamageIsReported(long expectedSize) {
        assertThatThrownBy(this::recoverRecords).hasFieldOrPropertyWithValue("code", AustralisException.Code.CORRUPT);
        assertThat(process.getDisk().getFileSize(PATH)).isEqualTo(expectedSize);
    }

    private List<String> recoverRecords() {
        List<String> records = new ArrayList<>();
        RecordFile.open(process.getEnvironment().storage(), PATH, FORMAT)
                .recover((_, payload) -> records.add(new String(payload, StandardCharsets.UTF_8)));
        return records;
    }

    private static byte[] encodeReleasedFile(String... records) {
        WireWriter writer = new WireWriter();
        writer.writeRaw(encode("TEST"), 0, 4);
        writer.writeInt(1 | computeChecksum(encode("TEST"), new byte[] {1}) << Byte.SIZE);
        for (String record : records) {
            writer.writeInt(record.length());
            writer.writeInt(computeChecksum(new byte[] {(byte) record.length(), 0, 0, 0}, encode(record)));
            writer.writeRaw(encode(record), 0, record.length());
        }
        return writer.toByteArray();
    }

    private static int computeChecksum(byte[] prefix, byte[] suffix) {
        CRC32C checksum = new CRC32C();
        checksum.update(prefix);
        checksum.update(suffix);
        return (int) checksum.getValue();
    }

    private static byte[] encode(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}

package org.australis.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.RecordFile;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordFileFuzzTest {
    private static final FileFormat FORMAT = new FileFormat("TEST", 2);
    private static final String PATH = "records";
    private static final List<String> RECORDS = List.of("first", "", "third record");

    private final Storage storage =
            new SimulatedWorld(1).addProcess("node", "r1").start().storage();

    @BeforeEach
    void writeRecords() {
        RecordFile file = RecordFile.open(storage, PATH, FORMAT);
        RECORDS.forEach(text -> file.append(text.getBytes(StandardCharsets.UTF_8)));
        file.close();
    }

    @Test
    void damagedFileYieldsOnlyWrittenRecordsOrIsReportedAsCorrupt() {
        ParserFuzzer.fuzzParser(List.of(RecordedBytes.readFile(storage, PATH)), bytes -> {
            storage.delete(PATH);
            storage.open(PATH).append(bytes, 0, bytes.length);
            List<String> records = new ArrayList<>();
            try {
                RecordFile.open(storage, PATH, FORMAT)
                        .recover((_, payload) -> records.add(new String(payload, StandardCharsets.UTF_8)));
            } catch (AustralisException refusal) {
                assertThat(refusal.code()).isEqualTo(AustralisException.Code.CORRUPT);
                throw refusal;
            }
            assertThat(RECORDS).containsAll(records);
        });
    }

    @Test
    void fileOfAnotherVersionIsNotReportedAsCorrupt() {
        assertThatThrownBy(() -> RecordFile.open(storage, PATH, new FileFormat("TEST", 1)))
                .hasMessageContaining("format version 2; expected 1")
                .hasFieldOrPropertyWithValue("code", AustralisException.Code.INVALID);
    }
}

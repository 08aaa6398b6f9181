package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A reference table is replaced after the backup, and again after the restore. */
@Timeout(90)
class RestoredReferenceTableTest extends RestoreFixture {

    @Test
    void aRepeatedReplacementKeepsTheDeliveredRows() throws Exception {
        createTable("events", 1);
        runCommand("sql", "-e", "CREATE REFERENCE TABLE known (id INT NOT NULL, version INT)")
                .assertSuccess();
        runCommand("ingest", "known", writeKnownRows(1)).assertSuccess();
        runCommand(
                        "sql",
                        "-e",
                        "CREATE QUERY tagged_rows WITH (replicas = 1) AS"
                                + " SELECT n, version FROM events JOIN known ON events.id = known.id")
                .assertSuccess();
        runCommand("ingest", "events", writeFile("1,1,10")).assertSuccess();
        restartNode(this::saveCopy);
        runCommand("ingest", "events", writeFile("3,1,30")).assertSuccess();
        String reply = runCommand("ingest", "known", writeKnownRows(2), "--replace")
                .assertSuccess()
                .errors()
                .strip();
        runCommand("ingest", "events", writeFile("5,1,50")).assertSuccess();
        String deliveredRecord = readRecordUntil("tagged", 4);

        restartNode(this::restoreCopy);
        runCommand(
                        "ingest",
                        "known",
                        writeKnownRows(2),
                        "--replace",
                        "--boundary",
                        reply.substring(reply.lastIndexOf(' ') + 1))
                .assertSuccess();
        runCommand("ingest", "events", writeFile("1,1,10", "3,1,30", "5,1,50"), "--resume")
                .assertSuccess();
        assertThat(readRecordUntil("tagged", 4)).isEqualTo(deliveredRecord);
    }

    private static Path writeKnownRows(int version) throws IOException {
        return Files.writeString(directory.resolve("known.csv"), "id,version\n1," + version + "\n");
    }
}

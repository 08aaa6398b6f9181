package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class UnstartableCommandTest extends SingleNodeFixture {
    private static final int ALERT_COUNT = 20;

    @Test
    void scriptWithoutExecutePermissionConsumesNoAlert() throws IOException {
        assertThat(countConsumedAlerts("denied", "/bin/sh", "rw-------")).isZero();
    }

    @Test
    void missingLaterProgramConsumesNoAlert() throws IOException {
        assertThat(countConsumedAlerts("stopped", "/bin/sh\nexec /absent/program", "rwx------"))
                .isZero();
    }

    @Test
    void missingInterpreterConsumesNoAlert() throws IOException {
        assertThat(countConsumedAlerts("split", "/usr/bin/env -S absent-interpreter -u", "rwx------"))
                .isZero();
        assertThat(countConsumedAlerts("relative_path", "absent/bin/python", "rwx------"))
                .isZero();
        assertThat(countConsumedAlerts("absent", "/absent/sh", "rwx------")).isZero();
        assertThat(countConsumedAlerts("searched", " /usr/bin/env absent-interpreter", "rwx------"))
                .isZero();
        assertThat(countConsumedAlerts("carriage_return", "/bin/sh\r", "rwx------"))
                .isZero();
    }

    @Test
    void commandMayBeginWithShellSyntax() {
        createAlerts("syntax");
        String[] commands = {
            "A=1 true",
            "if true; then :; fi",
            "f () { :; }; f",
            "(true)",
            "2>/dev/null true",
            "/absent || true",
            "$ABSENT_PREFIX true",
            "\"/bin\"/sh -c :",
            ". /dev/null"
        };
        for (int index = 0; index < commands.length; index++) {
            runCommand(
                            "subscribe",
                            "syntax_rows",
                            "--state",
                            directory.resolve(index + ".state"),
                            "--from=beginning",
                            "--exec",
                            commands[index])
                    .assertSuccess();
        }
    }

    /** Runs a defective script and then a repaired one, and returns the number of alerts that neither has handled. */
    private static int countConsumedAlerts(String table, String interpreter, String permissions) throws IOException {
        createAlerts(table);
        Path log = Files.createFile(directory.resolve(table + ".log"));
        runScript(table, interpreter, permissions, log).assertFailure("--exec");
        runScript(table, "/usr/bin/env sh", "rwx------", log).assertSuccess();
        assertThat(Files.readAllLines(log)).doesNotHaveDuplicates();
        return ALERT_COUNT - Files.readAllLines(log).size();
    }

    private static CommandResult runScript(String table, String interpreter, String permissions, Path log)
            throws IOException {
        Path script =
                Files.writeString(directory.resolve(table + " trigger.sh"), "#!" + interpreter + "\ncat >> \"$1\"\n");
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString(permissions));
        return runCommand("subscribe", table + "_rows", "--from=beginning", "--exec", "'" + script + "' '" + log + "'");
    }

    private static void createAlerts(String table) {
        createTable(table, 1);
        String[] rows = IntStream.range(0, ALERT_COUNT)
                .mapToObj(index -> "1,1," + index)
                .toArray(String[]::new);
        runWithInput(formatRows(rows), "ingest", table, "--close").assertSuccess();
        readRecord(table);
    }
}

package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StoppedSubscriberTest extends SingleNodeFixture {
    @Test
    void commandSurvivesAnInterrupt() throws IOException {
        createAlerts("interrupted");
        Path log = directory.resolve("interrupted.log");

        runCommand("subscribe", "interrupted_rows", "--from=beginning", "--exec", "kill -INT $$; cat >> '" + log + "'")
                .assertSuccess();

        assertThat(Files.readAllLines(log)).hasSize(3);
    }

    @Test
    void commandThatCannotStartConsumesNoAlert() throws IOException {
        createAlerts("unstarted");
        Path log = directory.resolve("unstarted.log");
        String state = "--state=" + directory.resolve("unstarted.state");

        // No process can have a NUL character in an argument.
        assertThat(runCommand("subscribe", "unstarted_rows", state, "--from=beginning", "--exec", "true\0")
                        .errors())
                .isNotEmpty();
        runCommand("subscribe", "unstarted_rows", state, "--exec", "cat >> '" + log + "'")
                .assertSuccess();

        assertThat(Files.readAllLines(log)).hasSize(3);
    }

    @Test
    void stopInsideAnEventRepeatsNoPrintedChange() {
        createAlerts("blocked");
        String state = "--state=" + directory.resolve("blocked.state");
        StringWriter output = new StringWriter();
        PrintWriter limitedOutput = new PrintWriter(output) {
            @Override
            public void write(String line) {
                if (output.toString().lines().count() < 3) {
                    super.write(line);
                } else {
                    setError();
                }
            }
        };
        Main.createCommandLine()
                .setOut(limitedOutput)
                .setErr(new PrintWriter(new StringWriter()))
                .execute("subscribe", "blocked_rows", state, "--cluster=" + directory);

        List<String> lines = (output
                        + runCommand("subscribe", "blocked_rows", state)
                                .assertSuccess()
                                .output())
                .lines()
                .toList();

        assertThat(output.toString()).hasLineCount(3);
        assertThat(lines).hasSize(6).doesNotHaveDuplicates();
    }

    private static void createAlerts(String table) {
        createTable(table, 1);
        runWithInput(formatRows("1,1,1", "1,1,2", "1,1,3"), "ingest", table, "--close")
                .assertSuccess();
        readRecord(table);
    }
}

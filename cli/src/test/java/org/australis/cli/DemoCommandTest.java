package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoCommandTest {
    @Test
    @Timeout(300)
    void showsTentativeAlertsCorrectsThemAndStopsEveryProcess() {
        List<ProcessHandle> earlierChildren = ProcessHandle.current().children().toList();
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);

        int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute("demo");

        assertThat(exitCode).as(output::toString).isZero();
        assertThat(output.toString())
                .containsSubsequence("Cutting r03 off", "   tentative  ", "has healed", "   corrected  ", "Verified");
        assertThat(ProcessHandle.current()
                        .children()
                        .filter(child -> child.info().command().isPresent()))
                .isSubsetOf(earlierChildren);
    }
}

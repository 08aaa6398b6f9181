package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The outcome of a command that ran in this JVM. */
record CommandResult(int exitCode, String output, String errors) {
    static CommandResult runCommand(Object... arguments) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        String[] texts = Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new);
        int exitCode = Main.createCommandLine(texts)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(texts);
        return new CommandResult(exitCode, output.toString(), errors.toString());
    }

    static CommandResult runWithInput(String text, Object... arguments) {
        InputStream standardInput = System.in;
        System.setIn(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
        try {
            return runCommand(arguments);
        } finally {
            System.setIn(standardInput);
        }
    }

    CommandResult assertSuccess() {
        assertThat(exitCode).as(errors).isZero();
        return this;
    }

    void assertFailure(String... expectedTexts) {
        assertThat(exitCode).as(errors).isNotZero();
        assertThat(errors).contains(expectedTexts);
    }
}

package org.australis.cli;

import java.io.Console;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs statements on a cluster and prints their results. */
@Command(
        name = "sql",
        description = "Run SQL statements in order, up to the first error. Without -e and -f, start a shell.")
final class SqlCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    ClientOptions cluster = new ClientOptions();

    @ArgGroup
    Script script = new Script();

    @Option(names = "--json", description = "Print the results as JSON, as POST /v1/sql does.")
    boolean json;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "How to print rows: table, csv or jsonl. Default: table.")
    ResultPrinter.Format format = ResultPrinter.Format.TABLE;

    /** Where the statements come from. */
    static final class Script {
        @Option(
                names = {"-f", "--file"},
                paramLabel = "FILE",
                description = "A script, or - for standard input.")
        @Nullable
        Path file;

        @Option(
                names = {"-e", "--execute"},
                paramLabel = "TEXT",
                description = "The statements.")
        @Nullable
        String text;
    }

    @Override
    public Integer call() throws IOException {
        // Without a terminal, standard input is a script.
        Path file = script.file == null
                        && script.text == null
                        && Stream.ofNullable(System.console()).noneMatch(Console::isTerminal)
                ? InputFiles.STANDARD_INPUT
                : script.file;
        String sql = file == null ? script.text : readScript(file);
        if (sql == null && (json || format == ResultPrinter.Format.JSON)) {
            throw AustralisException.invalid("--json needs -e or -f; in the shell, use --format jsonl");
        }
        ResultPrinter printer = new ResultPrinter(
                json ? ResultPrinter.Format.JSON : format,
                spec.commandLine().getOut(),
                spec.commandLine().getErr());
        try (AustralisClient client = cluster.connect("client")) {
            if (sql != null) {
                printer.runScript(client, sql, _ -> {});
            } else {
                try (Terminal terminal = TerminalBuilder.terminal()) {
                    new SqlShell(client, printer, terminal)
                            .runStatements(Path.of(System.getProperty("user.home"), ".australis_history"));
                }
            }
        }
        return 0;
    }

    /** Reads a UTF-8 script from a file, or from standard input if its name is "-". */
    static String readScript(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw AustralisException.invalid(file + " is a directory; expected a SQL script");
        }
        byte[] bytes = file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException _) {
            throw AustralisException.invalid(file + " is not valid UTF-8");
        }
    }
}

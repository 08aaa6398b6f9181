package org.australis.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.client.SelectResult;
import org.australis.core.AustralisException;
import org.australis.core.batch.Column;
import org.australis.core.io.Futures;
import org.australis.sql.syntax.Lexer;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.jline.reader.Candidate;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;

/** Reads statements from a terminal, with editing, history and completion. Ctrl+C cancels a SELECT. */
final class SqlShell {
    private static final String HELP =
            "End a statement with a semicolon. Try SHOW TABLES, SHOW QUERIES, DESCRIBE name or SELECT. Tab completes, Ctrl+C cancels, and Ctrl+D exits.";
    private static final Pattern SHELL_COMMAND =
            Pattern.compile("(?i)\\s*(?:(exit|quit|\\\\q)|help|\\\\\\S*)\\s*;?\\s*");
    private static final List<String> KEYWORDS = List.of(
            "ALTER BETWEEN CREATE DESCRIBE DESCRIPTOR DISTINCT DROP EXPLAIN FROM GROUP HAVING INTERVAL JOIN LIMIT ORDER QUERIES QUERY SELECT SHOW STREAM STREAMS TABLE TABLES TIMESTAMP TUMBLE VIEW VIEWS WHERE"
                    .split(" "));

    private final AustralisClient client;
    private final ResultPrinter printer;
    private final Terminal terminal;
    private final DefaultParser wordParser = new DefaultParser() {
        @Override
        public boolean isDelimiterChar(CharSequence buffer, int index) {
            return !Character.isJavaIdentifierPart(buffer.charAt(index));
        }
    }.quoteChars(new char[0]).escapeChars(new char[0]);
    /** The names of tables and columns, or empty if they have not been read since the last statement. */
    private final Set<String> names = new TreeSet<>();

    SqlShell(AustralisClient client, ResultPrinter printer, Terminal terminal) {
        this.client = client;
        this.printer = printer;
        this.terminal = terminal;
    }

    /** Runs until the end of the input. An error ends only its statements. */
    void runStatements(Path historyFile) throws IOException {
        LineReader reader = LineReaderBuilder.builder()
                .terminal(terminal)
                .parser(this::parseInput)
                .completer((_, _, candidates) -> addCandidates(candidates))
                .variable(LineReader.HISTORY_FILE, historyFile)
                .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
                .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                .option(LineReader.Option.CASE_INSENSITIVE, true)
                .build();
        terminal.writer().println(HELP);
        while (true) {
            try {
                String input = reader.readLine("australis> ");
                Matcher command = SHELL_COMMAND.matcher(input);
                if (!command.matches()) {
                    runScript(input);
                } else if (command.group(1) == null) {
                    terminal.writer().println(HELP);
                } else {
                    return;
                }
            } catch (UserInterruptException _) {
                // The unfinished input is discarded.
            } catch (EndOfFileException _) {
                return;
            }
        }
    }

    private void runScript(String sql) throws IOException {
        names.clear();
        CompletableFuture<Boolean> interruption = new CompletableFuture<>();
        Terminal.SignalHandler previousHandler = terminal.handle(Terminal.Signal.INT, _ -> interruption.complete(true));
        try {
            if (!sql.isBlank()) {
                printer.runScript(
                        client, sql, result -> Futures.addCallbacks(interruption, _ -> result.close(), _ -> {}));
            }
        } catch (AustralisException error) {
            terminal.writer().println("error: " + error.getMessage());
        } finally {
            terminal.handle(Terminal.Signal.INT, previousHandler);
        }
    }

    private ParsedLine parseInput(String input, int cursor, Parser.ParseContext context) {
        if (context == Parser.ParseContext.ACCEPT_LINE
                && !SHELL_COMMAND.matcher(input).matches()
                && !isComplete(input)) {
            throw new EOFError(-1, cursor, "the statement has no semicolon");
        }
        return wordParser.parse(input, cursor, context);
    }

    private static boolean isComplete(String sql) {
        try {
            List<Token> tokens = Lexer.splitTokens(SqlText.of(sql));
            return tokens.size() == 1 || tokens.get(tokens.size() - 2).matches(";");
        } catch (Lexer.UnclosedTextException _) {
            return false;
        } catch (AustralisException _) {
            return sql.strip().endsWith(";");
        }
    }

    private void addCandidates(List<Candidate> candidates) {
        if (names.isEmpty()) {
            try (SelectResult result = client.select(
                    "SELECT table_name FROM information_schema.tables UNION SELECT column_name FROM information_schema.columns")) {
                result.forEachRemaining(rows -> IntStream.range(0, rows.rowCount())
                        .mapToObj(((Column.Bytes) rows.getColumn(0))::getString)
                        .forEach(names::add));
            } catch (AustralisException _) {
                // Only keywords are completed. The next statement reports the error.
            }
        }
        Stream.concat(KEYWORDS.stream(), names.stream()).map(Candidate::new).forEach(candidates::add);
    }
}

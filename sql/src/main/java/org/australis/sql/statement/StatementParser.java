package org.australis.sql.statement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.schema.RoutineDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.FallbackMode;
import org.australis.sql.statement.Statement.OnExisting;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;

/** Parses scripts. Every error is an {@link AustralisException} that names the line, the column and the cause. */
public final class StatementParser {
    private static final Pattern OBJECT_NAME = Pattern.compile("[a-z_][a-z0-9_-]{0,127}");
    private static final int MAX_STATEMENT_COUNT = 50_000;
    private static final int MAX_STREAM_NAME_LENGTH = 256;
    private static final int MAX_REPLICA_COUNT = 64;

    private static final int DEFAULT_REPLICA_COUNT = 2;
    private static final long DEFAULT_MAX_DELAY = 3 * Timestamps.SECOND;
    private static final long LARGEST_MAX_DELAY = 86_400 * Timestamps.SECOND;
    private static final List<String> STREAM_OPTIONS = List.of("region", "site", "start", "paused");
    private static final List<String> QUERY_OPTIONS = List.of(
            "max_delay",
            "replicas",
            "regions",
            "placement",
            "parallelism",
            "start",
            "key",
            "retention",
            "boundary",
            "fallback",
            "state_ttl",
            "emit_interval");

    private final TokenCursor cursor;

    private StatementParser(String script) {
        cursor = new TokenCursor(SqlText.of(script));
    }

    /** Parses statements that are separated by semicolons. */
    public static List<Statement> parseScript(String script) {
        StatementParser parser = new StatementParser(script);
        List<Statement> statements = new ArrayList<>();
        while (!parser.cursor.isAtEnd()) {
            if (parser.cursor.acceptTokens(";")) {
                continue;
            }
            if (statements.size() == MAX_STATEMENT_COUNT) {
                throw parser.cursor
                        .peekToken()
                        .position()
                        .createError(
                                AustralisException.Code.LIMIT_EXCEEDED,
                                "a script has at most " + MAX_STATEMENT_COUNT + " statements");
            }
            statements.add(parser.parseStatement());
            if (!parser.cursor.isAtEnd()) {
                parser.cursor.expectToken(";");
            }
        }
        return statements;
    }

    /**
     * Parses the value of a {@code set} option: {@code column = expression} pairs, separated by commas or semicolons.
     */
    public static SequencedMap<String, SqlText> parseAssignments(String text) {
        TokenCursor cursor = new TokenCursor(new SqlText(text, new Position("set", 1, 1)));
        SequencedMap<String, SqlText> assignments = new LinkedHashMap<>();
        do {
            Token column = cursor.readIdentifier("a column name");
            cursor.expectToken("=");
            if (assignments.put(column.getLowerCaseText(), cursor.readText("an expression", true)) != null) {
                throw column.position().createError("column " + column.formatForMessage() + " is assigned twice");
            }
        } while ((cursor.acceptTokens(",") || cursor.acceptTokens(";")) && !cursor.isAtEnd());
        return assignments;
    }

    private Statement parseStatement() {
        Position position = cursor.peekToken().position();
        if (cursor.acceptTokens("CREATE")) {
            return parseCreate(position);
        }
        if (cursor.acceptTokens("ALTER")) {
            return parseAlter(position);
        }
        if (cursor.acceptTokens("DROP")) {
            return parseDrop(position);
        }
        if (cursor.acceptTokens("EXPLAIN")) {
            return parseExplain(position);
        }
        if (cursor.acceptTokens("SHOW", "CREATE")) {
            Statement.ObjectKind kind = cursor.acceptTokens("REFERENCE", "TABLE")
                    ? Statement.ObjectKind.TABLE
                    : cursor.acceptTokens("MATERIALIZED", "VIEW")
                            ? Statement.ObjectKind.QUERY
                            : parseKeyword(Statement.ObjectKind.values());
            return new Statement.ShowCreate(
                    position, kind, parseObjectName(kind.name().toLowerCase(Locale.ROOT)));
        }
        if (cursor.acceptTokens("SHOW")) {
            return new Statement.Show(position, parseKeyword(Statement.ShowTarget.values()));
        }
        if (beginsOneShotStatement(cursor.peekToken())) {
            return new Statement.Select(position, cursor.readText("SELECT", false));
        }
        throw cursor.createSyntaxError("SELECT, CREATE, ALTER, DROP, EXPLAIN or SHOW");
    }

    public static boolean beginsOneShotStatement(Token first) {
        return Stream.of("SELECT", "WITH", "(", "VALUES", "DESCRIBE").anyMatch(first::matches);
    }

    private Statement parseCreate(Position position) {
        boolean reference = cursor.acceptTokens("REFERENCE", "TABLE");
        if (reference || cursor.acceptTokens("TABLE")) {
            OnExisting onExisting = parseIfNotExists();
            return new Statement.CreateTable(
                    position,
                    TableParser.parseDefinition(cursor, position, parseObjectName("table"), reference),
                    onExisting);
        }
        if (cursor.acceptTokens("STREAM")) {
            return parseCreateStream(position);
        }
        if (cursor.acceptTokens("VIEW")) {
            return parseCreateView(position, parseIfNotExists());
        }
        boolean isMaterialized = cursor.acceptTokens("MATERIALIZED", "VIEW");
        if (isMaterialized || cursor.acceptTokens("QUERY")) {
            return parseCreateQuery(position, parseIfNotExists(), isMaterialized);
        }
        RoutineDefinition.Kind routineKind = RoutineParser.acceptKind(cursor);
        if (routineKind != null) {
            return RoutineParser.parseCreation(cursor, position, routineKind, parseIfNotExists());
        }
        if (cursor.acceptTokens("OR", "REPLACE")) {
            routineKind = RoutineParser.acceptKind(cursor);
            if (routineKind != null) {
                return RoutineParser.parseCreation(cursor, position, routineKind, OnExisting.REPLACE);
            }
            if (cursor.acceptTokens("VIEW")) {
                return parseCreateView(position, OnExisting.REPLACE);
            }
            isMaterialized = cursor.acceptTokens("MATERIALIZED", "VIEW");
            if (isMaterialized || cursor.acceptTokens("QUERY")) {
                return parseCreateQuery(position, OnExisting.REPLACE, isMaterialized);
            }
            throw cursor.createSyntaxError("QUERY or VIEW");
        }
        throw cursor.createSyntaxError("TABLE, REFERENCE TABLE, STREAM, VIEW or QUERY");
    }

    private OnExisting parseIfNotExists() {
        if (!cursor.acceptTokens("IF", "NOT")) {
            return OnExisting.FAIL;
        }
        cursor.expectToken("EXISTS");
        return OnExisting.SKIP;
    }

    private Statement parseCreateView(Position position, OnExisting onExisting) {
        String name = parseObjectName("view");
        OptionList options = OptionList.parseOptions(cursor, List.of("boundary"));
        cursor.expectToken("AS");
        return new Statement.CreateView(position, name, parseSelect(), onExisting, options.findTimestamp("boundary"));
    }

    private Statement parseCreateStream(Position position) {
        OnExisting onExisting = parseIfNotExists();
        String name = parseStreamName("stream");
        cursor.expectToken("INTO");
        String table = parseObjectName("table");
        OptionList options = OptionList.parseOptions(cursor, STREAM_OPTIONS);
        Token site = options.findValue("site");
        return new Statement.CreateStream(
                position,
                name,
                table,
                options.findText("region"),
                site == null ? "" : validateStreamName(site, "site"),
                options.getStart(),
                options.getBoolean("paused"),
                onExisting);
    }

    private Statement.CreateQuery parseCreateQuery(Position position, OnExisting onExisting, boolean isMaterialized) {
        String name = parseObjectName("query");
        QueryOptions options = parseQueryOptions(position, isMaterialized);
        cursor.expectToken("AS");
        return new Statement.CreateQuery(position, name, options, parseSelect(), onExisting);
    }

    private QueryOptions parseQueryOptions(Position position, boolean isMaterialized) {
        OptionList options = OptionList.parseOptions(cursor, QUERY_OPTIONS);
        List<String> regions = options.getList("regions");
        int replicaCount =
                options.getInteger("replicas", Math.max(DEFAULT_REPLICA_COUNT, regions.size()), MAX_REPLICA_COUNT);
        if (replicaCount < regions.size()) {
            throw position.createError("option regions lists " + regions.size()
                    + " regions that each need a replica, but option replicas is " + replicaCount);
        }
        Token key = options.findValue("key");
        return new QueryOptions(
                options.getDuration("max_delay", DEFAULT_MAX_DELAY, LARGEST_MAX_DELAY),
                replicaCount,
                regions,
                PlannerOptionParser.parseOptions(options, isMaterialized),
                options.getStart(),
                options.findTimestamp("boundary"),
                options.getList("key"),
                options.getLimit("retention"),
                options.getChoice("fallback", List.of(FallbackMode.values())),
                key == null ? position : key.position(),
                options.getTexts());
    }

    private Statement parseAlter(Position position) {
        if (cursor.acceptTokens("STREAM")) {
            String name = parseStreamName("stream");
            cursor.expectToken("INTO");
            String table = parseObjectName("table");
            return new Statement.AlterStream(position, name, table, parseKeyword(Statement.StreamAction.values()));
        }
        if (cursor.acceptTokens("SITE")) {
            String site = parseStreamName("site");
            String table = cursor.acceptTokens("INTO") ? parseObjectName("table") : null;
            return new Statement.AlterSite(position, site, table, parseKeyword(Statement.StreamAction.values()));
        }
        if (cursor.acceptTokens("TABLE")) {
            String table = parseObjectName("table");
            if (cursor.acceptTokens("SET")) {
                return new Statement.AlterTable(
                        position, table, List.of(), TableParser.parseChangedOptions(cursor), List.of());
            }
            if (cursor.acceptTokens("RESET")) {
                return new Statement.AlterTable(
                        position, table, List.of(), Map.of(), TableParser.parseRemovedOptions(cursor));
            }
            if (cursor.peekToken().matches("ADD")) {
                return new Statement.AlterTable(
                        position, table, TableParser.parseAddedColumns(cursor), Map.of(), List.of());
            }
            if (!cursor.acceptTokens("FORCE")) {
                throw cursor.createSyntaxError("ADD COLUMN, SET, RESET or FORCE");
            }
            List.of("RECOVERY", "IN", "REGION").forEach(cursor::expectToken);
            return new Statement.ForceRecovery(position, table, parseStreamName("region"));
        }
        if (cursor.acceptTokens("QUERY")) {
            String name = parseObjectName("query");
            cursor.expectToken("RESUME");
            return new Statement.ResumeQuery(position, name);
        }
        throw cursor.createSyntaxError("STREAM, SITE, TABLE or QUERY");
    }

    private Statement parseDrop(Position position) {
        RoutineDefinition.Kind routineKind = RoutineParser.acceptKind(cursor);
        if (routineKind != null) {
            boolean ifExists = cursor.acceptTokens("IF", "EXISTS");
            return new Statement.DropRoutine(
                    position, routineKind, RoutineParser.parseName(cursor, routineKind), ifExists);
        }
        if (cursor.acceptTokens("QUERY") || cursor.acceptTokens("MATERIALIZED", "VIEW")) {
            boolean ifExists = cursor.acceptTokens("IF", "EXISTS");
            return new Statement.DropQuery(position, parseObjectName("query"), ifExists, cursor.acceptTokens("PURGE"));
        }
        if (cursor.acceptTokens("VIEW")) {
            boolean ifExists = cursor.acceptTokens("IF", "EXISTS");
            return new Statement.DropView(position, parseObjectName("view"), ifExists);
        }
        if (cursor.acceptTokens("TABLE") || cursor.acceptTokens("REFERENCE", "TABLE")) {
            boolean ifExists = cursor.acceptTokens("IF", "EXISTS");
            return new Statement.DropTable(
                    position,
                    parseObjectName("table"),
                    ifExists,
                    cursor.acceptTokens("CASCADE"),
                    cursor.acceptTokens("PURGE"));
        }
        if (cursor.acceptTokens("STREAM")) {
            boolean ifExists = cursor.acceptTokens("IF", "EXISTS");
            String name = parseStreamName("stream");
            cursor.expectToken("FROM");
            return new Statement.DropStream(position, name, parseObjectName("table"), ifExists);
        }
        throw cursor.createSyntaxError("QUERY, VIEW, TABLE or STREAM");
    }

    private Statement parseExplain(Position position) {
        if (cursor.peekToken(1).isIdentifier() && cursor.acceptTokens("ANALYZE")) {
            if (isAtSelect()) {
                throw cursor.createSyntaxError("the name of a running query");
            }
            return new Statement.AnalyzeQuery(position, parseObjectName("query"));
        }
        boolean isMaterialized = cursor.acceptTokens("CREATE", "MATERIALIZED", "VIEW");
        if (isMaterialized
                || cursor.acceptTokens("CREATE", "QUERY")
                || cursor.acceptTokens("CREATE", "OR", "REPLACE", "QUERY")) {
            Statement.CreateQuery query = parseCreateQuery(position, parseIfNotExists(), isMaterialized);
            return new Statement.ExplainSelect(position, query.options(), query.select());
        }
        if (isAtSelect()) {
            return new Statement.ExplainSelect(position, parseQueryOptions(position, false), parseSelect());
        }
        return new Statement.ExplainQuery(position, parseObjectName("query"));
    }

    private boolean isAtSelect() {
        return Stream.of("SELECT", "WITH", "(").anyMatch(cursor.peekToken()::matches);
    }

    private SqlText parseSelect() {
        if (!isAtSelect()) {
            throw cursor.createSyntaxError("SELECT");
        }
        return cursor.readText("SELECT", false);
    }

    private String parseObjectName(String objectKind) {
        Token name = cursor.readIdentifier("a " + objectKind + " name");
        if (!OBJECT_NAME.matcher(name.getLowerCaseText()).matches()) {
            throw name.position()
                    .createError(
                            objectKind + " name " + name.formatForMessage() + " must have at most 128 ASCII letters,"
                                    + " digits, underscores and hyphens, and begin with a letter or an underscore");
        }
        return name.getLowerCaseText();
    }

    private String parseStreamName(String objectKind) {
        return validateStreamName(cursor.readValue("a " + objectKind + " name"), objectKind);
    }

    private static String validateStreamName(Token name, String objectKind) {
        if (name.text().isBlank() || name.text().length() > MAX_STREAM_NAME_LENGTH) {
            throw name.position()
                    .createError("a " + objectKind + " name must have 1 to " + MAX_STREAM_NAME_LENGTH + " characters");
        }
        return name.text();
    }

    private <T extends Enum<T>> T parseKeyword(T[] choices) {
        for (T choice : choices) {
            if (cursor.acceptTokens(choice.name().split("_"))) {
                return choice;
            }
        }
        throw cursor.createSyntaxError("one of "
                + Arrays.stream(choices)
                        .map(choice -> choice.name().replace('_', ' '))
                        .collect(Collectors.joining(", ")));
    }
}

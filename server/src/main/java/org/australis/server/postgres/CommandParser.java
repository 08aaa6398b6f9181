package org.australis.server.postgres;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.australis.core.AustralisException;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.server.api.LocalNode;
import org.australis.sql.statement.ScriptPart;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;
import org.jspecify.annotations.Nullable;

/**
 * Turns the statements of one session into commands. It accepts the statements on transactions and settings that drivers send, although every
 * statement takes effect at once.
 */
final class CommandParser {
    private static final long READ_DELAY_MILLIS = 1;
    private static final Set<String> DRIVER_SETTINGS = Set.of("application_name", "extra_float_digits", "datestyle");
    /** The settings whose value would change the meaning of text, and the spellings of their only value. */
    private static final Map<String, String> FIXED_SETTINGS = Map.of(
            "timezone",
            "(etc/)?(utc|gmt)|default|local",
            "client_encoding",
            "utf-?8|unicode|default",
            "standard_conforming_strings",
            "on|true|default");

    private final LocalNode node;
    private final PostgresSession session;
    private final MessageSender sender;
    private boolean isInTransaction;
    private boolean hasChanges;

    CommandParser(LocalNode node, PostgresSession session, MessageSender sender) {
        this.node = node;
        this.session = session;
        this.sender = sender;
    }

    boolean isInTransaction() {
        return isInTransaction;
    }

    /** It changes nothing before the command runs. */
    Command parseCommand(SqlText text, List<Expression.Literal> parameters) {
        TokenCursor tokens = new TokenCursor(text);
        Token first = tokens.readToken();
        if (StatementParser.beginsOneShotStatement(first)) {
            return new Command.Select(node.selects()
                    .prepareSelect(session.getPrincipal(), DialectTranslator.translateSelect(text), parameters));
        }
        String keyword = first.getUpperCaseText();
        return switch (first.kind() == Token.Kind.WORD ? keyword : "") {
            case "BEGIN", "START" ->
                new Command.Action(() -> {
                    isInTransaction = true;
                    return "BEGIN";
                });
            case "COMMIT", "END" -> new Command.Action(() -> endTransaction("COMMIT"));
            case "ROLLBACK", "ABORT" ->
                new Command.Action(() -> {
                    if (hasChanges) {
                        sender.sendNotice("statements take effect at once, so ROLLBACK has undone none");
                    }
                    return tokens.acceptTokens("TO") ? "ROLLBACK" : endTransaction("ROLLBACK");
                });
            case "SAVEPOINT", "RELEASE", "RESET" -> new Command.Action(() -> keyword);
            case "DISCARD", "DEALLOCATE" -> new Command.Action(() -> closeStatements(tokens, keyword));
            case "SET" -> new Command.Action(() -> checkSetting(tokens));
            case "COPY" -> {
                EventCopy copy = EventCopy.parseStatement(tokens);
                yield new Command.Action(() -> copy.sendEvents(node.client(), sender, session.getCancellation()));
            }
            case "SHOW", "EXPLAIN" -> listRows(text, tokens, keyword.equals("SHOW"));
            default ->
                new Command.Action(() -> first.kind() == Token.Kind.END
                        ? ""
                        : runChange(
                                text,
                                keyword + " "
                                        + tokens.peekToken(tokens.peekToken().matches("OR") ? 2 : 0)
                                                .getUpperCaseText()));
        };
    }

    /** Returns the columns of a statement before its parameters have values, or null if it has no rows. {@code nullValues} has their types. */
    @Nullable
    Schema describeColumns(SqlText text, List<Expression.Literal> nullValues) {
        try {
            return parseCommand(text, nullValues).findSchema();
        } catch (AustralisException error) {
            if (error.code() != AustralisException.Code.INVALID) {
                throw error;
            }
            // A pattern cannot be NULL. Zero is a value of every type.
            return parseCommand(
                            text,
                            nullValues.stream()
                                    .map(value -> new Expression.Literal("0", value.type()))
                                    .toList())
                    .findSchema();
        }
    }

    private String endTransaction(String tag) {
        isInTransaction = false;
        hasChanges = false;
        return tag;
    }

    private String closeStatements(TokenCursor tokens, String keyword) {
        tokens.acceptTokens("PREPARE");
        if (tokens.acceptTokens("ALL")) {
            session.closeStatements();
            return keyword + " ALL";
        }
        session.closeStatement(tokens.readIdentifier("a statement name").text());
        return keyword;
    }

    private String checkSetting(TokenCursor tokens) {
        var _ = tokens.acceptTokens("SESSION") || tokens.acceptTokens("LOCAL");
        String name = readSettingName(tokens);
        var _ = tokens.acceptTokens("TO") || tokens.acceptTokens("=");
        String pattern = FIXED_SETTINGS.get(name);
        if (pattern != null && !tokens.peekToken().getLowerCaseText().matches(pattern)) {
            throw tokens.peekToken().position().createError(name + " is always " + Settings.findValue(name));
        }
        if (pattern == null && !DRIVER_SETTINGS.contains(name)) {
            sender.sendNotice("the setting " + name + " has no effect");
        }
        return "SET";
    }

    private static String readSettingName(TokenCursor tokens) {
        if (tokens.acceptTokens("TIME", "ZONE")) {
            return "timezone";
        }
        return tokens.acceptTokens("TRANSACTION", "ISOLATION", "LEVEL")
                ? "transaction_isolation"
                : tokens.readIdentifier("a setting").getLowerCaseText();
    }

    private Command listRows(SqlText text, TokenCursor tokens, boolean isShow) {
        String name = isShow ? readSettingName(tokens) : "";
        String value = Settings.findValue(name);
        StatementResult result =
                value == null ? runStatement(text) : new StatementResult("", List.of(name), List.of(List.of(value)));
        return new Command.Listing(result.createSchema(), result.createBatch());
    }

    private String runChange(SqlText text, String tag) {
        sender.sendNotice(runStatement(text).message());
        hasChanges = isInTransaction;
        return tag;
    }

    /** As over HTTP without versions, a statement is refused if it could be a delayed one that meant an earlier object. */
    private StatementResult runStatement(SqlText text) {
        AdminMethods.KnownVersions versions =
                new AdminMethods.KnownVersions(AdminMethods.KnownVersions.UNKNOWN_CATALOG_VERSION, null);
        try {
            return node.runAsPrincipal(
                            session.getPrincipal(),
                            this::isClientWaiting,
                            admin -> admin.executeSql(new ScriptPart(text, false).formatScript(), versions))
                    .results()
                    .getFirst();
        } catch (AustralisException error) {
            boolean needsVersion = error.code() == AustralisException.Code.CONFLICT
                    && String.valueOf(error.getMessage()).contains("_version");
            throw needsVersion
                    ? new AustralisException(
                            error.code(),
                            error.getMessage() + "; this protocol carries no version, so use australis sql",
                            error)
                    : error;
        }
    }

    /** The delay lets the event loop read a close that has already arrived. */
    private CompletableFuture<Boolean> isClientWaiting() {
        return CompletableFuture.supplyAsync(
                () -> session.getChannel().isActive()
                        && !session.getCancellation().isDone(),
                CompletableFuture.delayedExecutor(
                        READ_DELAY_MILLIS,
                        TimeUnit.MILLISECONDS,
                        session.getChannel().eventLoop()));
    }
}

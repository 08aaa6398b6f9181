package org.australis.server.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.engine.plan.Expression;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.server.api.LocalNode;
import org.australis.server.select.PostgresType;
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

    private final LocalNode node;
    private final PostgresSession session;
    private final MessageSender sender;
    private final TransactionState transaction;

    CommandParser(LocalNode node, PostgresSession session, MessageSender sender, TransactionState transaction) {
        this.node = node;
        this.session = session;
        this.sender = sender;
        this.transaction = transaction;
    }

    /** It changes nothing before the command runs. */
    Command parseCommand(SqlText text, List<Expression.Literal> parameters) {
        TokenCursor tokens = new TokenCursor(text);
        Token first = tokens.readToken();
        if (StatementParser.beginsOneShotStatement(first)) {
            return new Command.Select(node.selects()
                    .prepareSelect(
                            session.getPrincipal(),
                            DialectTranslator.translateSelect(text, this::findSetting),
                            parameters));
        }
        String keyword = first.getUpperCaseText();
        return switch (first.kind() == Token.Kind.WORD ? keyword : "") {
            case "BEGIN", "START" -> createAction("BEGIN", () -> transaction.beginTransaction(tokens));
            case "COMMIT", "END" -> createAction("COMMIT", () -> transaction.commitTransaction(tokens));
            case "ROLLBACK", "ABORT" -> createAction("ROLLBACK", () -> transaction.rollBackTransaction(tokens));
            case "SAVEPOINT" -> createAction(keyword, () -> transaction.setSavepoint(tokens));
            case "RELEASE" -> new Command.Action(() -> keyword);
            case "RESET" -> createAction(keyword, () -> resetSetting(tokens));
            case "DISCARD", "DEALLOCATE" -> new Command.Action(() -> closeStatements(tokens, keyword));
            case "SET" -> createAction(keyword, () -> applySetting(tokens));
            case "DECLARE" -> parseDeclaration(tokens, parameters);
            case "FETCH" -> parseFetch(tokens);
            case "CLOSE" -> {
                String name = tokens.acceptTokens("ALL") ? null : TransactionState.readName(tokens, "a cursor name");
                yield createAction("CLOSE CURSOR", () -> session.closeCursors(name));
            }
            // No session can listen, and connection pools send it.
            case "UNLISTEN" -> new Command.Action(() -> keyword);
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

    /** Replaces each 0 of {@code declaredOids} by the type that the statement implies, or by text. */
    List<Integer> inferParameterOids(SqlText text, List<Integer> declaredOids) {
        TokenCursor tokens = new TokenCursor(text);
        if (tokens.acceptTokens("DECLARE")) {
            readCursorHeader(tokens);
        }
        List<@Nullable DataType> types = new ArrayList<>();
        declaredOids.forEach(oid -> types.add(oid == 0 ? null : ValueCodec.getDataType(PostgresType.findByOid(oid))));
        List<@Nullable DataType> inferredTypes = StatementParser.beginsOneShotStatement(tokens.peekToken())
                ? node.selects()
                        .inferParameterTypes(
                                session.getPrincipal(),
                                DialectTranslator.translateSelect(
                                        tokens.readText("a SELECT", false), this::findSetting),
                                types)
                : types;
        return IntStream.range(0, types.size())
                .mapToObj(index -> {
                    PostgresType type = PostgresType.fromDataType(
                            Objects.requireNonNullElse(inferredTypes.get(index), DataType.VARCHAR));
                    return declaredOids.get(index) != 0
                            ? declaredOids.get(index)
                            : (type == PostgresType.BYTEA ? PostgresType.TEXT : type).getOid();
                })
                .toList();
    }

    private Command parseDeclaration(TokenCursor tokens, List<Expression.Literal> parameters) {
        String name = readCursorHeader(tokens);
        if (!StatementParser.beginsOneShotStatement(tokens.peekToken())
                || !(parseCommand(tokens.readText("a SELECT", false), parameters) instanceof Command.Select select)) {
            throw tokens.createSyntaxError("a SELECT");
        }
        return createAction("DECLARE CURSOR", () -> {
            if (!transaction.isOpen()) {
                throw AustralisException.invalid("DECLARE needs an open transaction");
            }
            session.declareCursor(name, select);
        });
    }

    /** Reads the tokens between DECLARE and the SELECT, and returns the cursor's name. */
    private static String readCursorHeader(TokenCursor tokens) {
        String name = TransactionState.readName(tokens, "a cursor name");
        tokens.acceptTokens("NO", "SCROLL");
        if (!tokens.acceptTokens("CURSOR", "FOR") && !tokens.acceptTokens("CURSOR", "WITHOUT", "HOLD", "FOR")) {
            throw PostgresException.createUnsupportedError(
                    "expected DECLARE name [NO SCROLL] CURSOR [WITHOUT HOLD] FOR SELECT");
        }
        return name;
    }

    private Command parseFetch(TokenCursor tokens) {
        var _ = tokens.acceptTokens("FORWARD") || tokens.acceptTokens("NEXT");
        long rowCount = tokens.acceptTokens("ALL") ? Long.MAX_VALUE : 1;
        if (tokens.peekToken().kind() == Token.Kind.NUMBER) {
            rowCount =
                    (Long) Values.castText(DataType.BIGINT, tokens.readToken().text());
        }
        var _ = tokens.acceptTokens("FROM") || tokens.acceptTokens("IN");
        String name = TransactionState.readName(tokens, "a cursor name");
        if (!tokens.isAtEnd()) {
            throw PostgresException.createUnsupportedError("expected FETCH [FORWARD] [count | ALL] FROM name");
        }
        Portal cursor = session.getCursor(name);
        if (!cursor.isCursor()) {
            throw AustralisException.invalid("the portal " + Values.quoteText(name) + " is not that of a SELECT");
        }
        return new Command.Fetch(cursor, rowCount);
    }

    private static Command createAction(String tag, Runnable action) {
        return new Command.Action(() -> {
            action.run();
            return tag;
        });
    }

    private String closeStatements(TokenCursor tokens, String keyword) {
        tokens.acceptTokens("PREPARE");
        if (tokens.acceptTokens("ALL")) {
            session.closeStatements();
            if (keyword.equals("DISCARD")) {
                transaction.resetDefaults();
            }
            return keyword + " ALL";
        }
        session.closeStatement(tokens.readIdentifier("a statement name").text());
        return keyword;
    }

    private void applySetting(TokenCursor tokens) {
        var _ = tokens.acceptTokens("SESSION") || tokens.acceptTokens("LOCAL");
        if (transaction.trySetModes(tokens)) {
            return;
        }
        String name = readSettingName(tokens);
        var _ = tokens.acceptTokens("TO") || tokens.acceptTokens("=");
        String value = tokens.peekToken().text();
        Settings.requireSupportedValue(name, value);
        if (!transaction.trySetValue(name, value) && !Settings.isFixed(name) && !DRIVER_SETTINGS.contains(name)) {
            sender.sendNotice("the setting " + name + " has no effect");
        }
    }

    private void resetSetting(TokenCursor tokens) {
        if (tokens.acceptTokens("ALL")) {
            transaction.resetDefaults();
        } else {
            transaction.trySetValue(readSettingName(tokens), "default");
        }
    }

    private static String readSettingName(TokenCursor tokens) {
        if (tokens.acceptTokens("TIME", "ZONE")) {
            return "timezone";
        }
        return tokens.acceptTokens("TRANSACTION", "ISOLATION", "LEVEL")
                ? "transaction_isolation"
                : tokens.readIdentifier("a setting").getLowerCaseText();
    }

    private @Nullable String findSetting(String name) {
        String value = transaction.findSetting(name);
        return value != null ? value : Settings.findValue(name);
    }

    private Command listRows(SqlText text, TokenCursor tokens, boolean isShow) {
        String name = isShow ? readSettingName(tokens) : "";
        String value = findSetting(name);
        StatementResult result =
                value == null ? runStatement(text) : new StatementResult("", List.of(name), List.of(List.of(value)));
        return new Command.Listing(result.createSchema(), result.createBatch());
    }

    private String runChange(SqlText text, String tag) {
        transaction.requireWritable(tag);
        sender.sendNotice(runStatement(text).message());
        transaction.recordChange();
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

package org.australis.server.postgres;

import io.netty.channel.Channel;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.engine.plan.Expression;
import org.australis.protocol.security.Principal;
import org.australis.server.api.LocalNode;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.TokenCursor;
import org.australis.transport.MemoryBudget;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the simple and the extended queries of one authenticated connection. */
final class PostgresSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(PostgresSession.class);
    private static final int ENTRY_OVERHEAD_BYTES = 1 << 10;
    private static final int MAX_ENTRY_COUNT = 1000;

    private final Principal principal;
    private final Channel channel;
    private final MessageSender sender;
    private final MemoryBudget budget;
    private final CatalogReservations catalogs;

    /** A portal reserves at most this for what its text expands to, so that one of any size fits the budget, but not two. */
    private final long maxPortalBytes;

    private final TransactionState transaction;
    private final CommandParser parser;
    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private final Map<String, OpenPortal> portals = new HashMap<>();
    /** Ends the statement of the current message. */
    private volatile CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

    private boolean isIdle;
    private boolean skipsUntilSync;

    private static final class OpenPortal {
        final Portal portal;
        /** Null for a cursor. */
        final @Nullable PreparedStatement statement;

        final MemoryBudget.Reservation reservation;
        final long textBytes;
        /** Whether the client is known to decode the rows by their own columns. */
        boolean hasKnownColumns;

        /** The catalog version of a SELECT that has not run. Those that run are limited in number. */
        @Nullable
        Long catalogVersion;

        OpenPortal(
                Portal portal,
                @Nullable PreparedStatement statement,
                MemoryBudget.Reservation reservation,
                long textBytes) {
            this.textBytes = textBytes;
            this.portal = portal;
            this.statement = statement;
            this.reservation = reservation;
        }
    }

    PostgresSession(
            LocalNode node,
            Principal principal,
            TransactionState transaction,
            Channel channel,
            MessageSender sender,
            MemoryBudget budget,
            CatalogReservations catalogs) {
        this.catalogs = catalogs;
        this.principal = principal;
        this.channel = channel;
        this.sender = sender;
        this.budget = budget;
        maxPortalBytes = node.endpoint().heap().getHeapBytes() / 12;
        this.transaction = transaction;
        parser = new CommandParser(node, this, sender, transaction);
    }

    void serveMessages(MessageReceiver receiver) throws InterruptedException {
        channel.closeFuture().addListener(_ -> cancelStatement());
        try {
            sendReady();
            for (FrontendMessage message = receiver.takeMessage();
                    message.type() != 'X';
                    message = receiver.takeMessage()) {
                if (isIdle) {
                    discardIdleCancellation();
                }
                if (!skipsUntilSync) {
                    handleOrReport(message);
                }
                if (message.type() == 'S' || (message.type() == 'Q' && !skipsUntilSync)) {
                    sendReady();
                }
                sender.flushIfFull();
            }
        } finally {
            closePortals();
            closeStatements();
        }
    }

    /** Any thread may call it. */
    void cancelStatement() {
        cancellation.complete(true);
    }

    CompletableFuture<Boolean> getCancellation() {
        return cancellation;
    }

    Principal getPrincipal() {
        return principal;
    }

    Channel getChannel() {
        return channel;
    }

    void closeStatement(String name) {
        PreparedStatement statement = statements.remove(name);
        if (statement != null) {
            statement.close();
        }
    }

    void closeStatements() {
        List.copyOf(statements.keySet()).forEach(this::closeStatement);
    }

    private void closePortals() {
        List.copyOf(portals.keySet()).forEach(this::closePortal);
    }

    private void closePortal(String name) {
        OpenPortal open = portals.remove(name);
        if (open != null) {
            open.portal.close();
            open.reservation.close();
            releaseCatalog(open);
        }
    }

    private void releaseCatalog(OpenPortal open) {
        if (open.catalogVersion != null) {
            catalogs.releaseVersion(open.catalogVersion);
            open.catalogVersion = null;
        }
    }

    /** A cancellation request that arrives between statements has no effect. */
    private void discardIdleCancellation() {
        isIdle = false;
        cancellation = new CompletableFuture<>();
        if (!channel.isActive()) {
            cancelStatement();
        }
    }

    private void sendReady() {
        skipsUntilSync = false;
        isIdle = true;
        // The suspended portals listen to the previous future.
        cancellation = new CompletableFuture<>();
        if (!transaction.isOpen()) {
            closePortals();
        }
        sender.sendMessage('Z', body -> body.writeByte(transaction.isOpen() ? 'T' : 'I'));
        sender.flush();
    }

    private void handleOrReport(FrontendMessage message) {
        try {
            handleMessage(message);
        } catch (UncheckedIOException disconnection) {
            throw disconnection;
        } catch (RuntimeException exception) {
            if (!(exception instanceof AustralisException)) {
                LOGGER.error("A PostgreSQL message of type {} has failed", (int) message.type(), exception);
            }
            sender.sendError(Futures.unwrapError(exception), false);
            sender.flush();
            skipsUntilSync = message.type() != 'Q';
        }
    }

    private void handleMessage(FrontendMessage message) {
        switch (message.type()) {
            case 'Q' -> runSimpleQuery(message.readString());
            case 'P' -> parseStatement(message);
            case 'B' -> bindPortal(message);
            case 'D' -> {
                if (message.readByte() == 'S') {
                    describeStatement(message.readString());
                } else {
                    describePortal(getEntry(portals, "portal", message.readString()));
                }
            }
            case 'E' -> {
                OpenPortal open = getEntry(portals, "portal", message.readString());
                int maxRowCount = message.readInt();
                if (!open.hasKnownColumns && open.statement != null) {
                    open.statement.requireDescribedColumns(open.portal, parser);
                    open.hasKnownColumns = true;
                }
                open.portal.execute(sender, maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE, cancellation);
                releaseCatalog(open);
                resizeReservation(open);
            }
            case 'C' -> {
                if (message.readByte() == 'S') {
                    closeStatement(message.readString());
                } else {
                    closePortal(message.readString());
                }
                sender.sendMessage('3');
            }
            case 'H' -> sender.flush();
            // A client may send the data of a COPY before it learns that the statement is refused.
            case 'S', 'd', 'c', 'f' -> {}
            default -> throw AustralisException.corrupt("message type " + (int) message.type() + " is not supported");
        }
    }

    private void runSimpleQuery(String script) {
        closePortal("");
        try (MemoryBudget.Reservation _ = budget.reserveBytes(PreparedStatement.estimateBoundBytes(script))) {
            for (SqlText text : splitStatements(script)) {
                if (cancellation.isDone()) {
                    throw PostgresException.createCancellation();
                }
                Command command = parser.parseCommand(text, List.of());
                try (Portal portal = new Portal(command, _ -> false)) {
                    if (command.findSchema() != null) {
                        portal.describe(sender);
                    }
                    portal.execute(sender, Long.MAX_VALUE, cancellation);
                }
                sender.flushIfFull();
            }
        }
    }

    private void parseStatement(FrontendMessage message) {
        String name = message.readString();
        List<SqlText> texts = splitStatements(message.readString());
        List<Integer> oids = new ArrayList<>(message.readList(message::readInt));
        if (texts.size() > 1) {
            throw texts.get(1).start().createError("a prepared statement cannot have several statements");
        }
        for (TokenCursor tokens = new TokenCursor(texts.getFirst()); !tokens.isAtEnd(); ) {
            oids.addAll(Collections.nCopies(Math.max(0, tokens.readToken().getParameterNumber() - oids.size()), 0));
        }
        closeStatement(requireNewName(statements, "prepared statement", name));
        statements.put(
                name,
                new PreparedStatement(
                        texts.getFirst(),
                        oids,
                        budget,
                        ENTRY_OVERHEAD_BYTES + 2L * message.body().capacity() + 16L * oids.size()));
        sender.sendMessage('1');
    }

    private void describeStatement(String name) {
        PreparedStatement statement = getEntry(statements, "prepared statement", name);
        Schema schema = statement.describeColumns(parser);
        List<Integer> oids = statement.resolveParameterOids(parser);
        sender.sendMessage('t', body -> {
            body.writeShort(oids.size());
            oids.forEach(body::writeInt);
        });
        sender.sendRowDescription(schema, _ -> false);
    }

    private void describePortal(OpenPortal open) {
        if (open.statement != null) {
            open.statement.recordPortalColumns(open.portal.findSchema());
        }
        open.hasKnownColumns = true;
        open.portal.describe(sender);
    }

    private void bindPortal(FrontendMessage message) {
        String name = message.readString();
        PreparedStatement statement = getEntry(statements, "prepared statement", message.readString());
        closePortal(requireNewName(portals, "portal", name));
        long textBytes = ENTRY_OVERHEAD_BYTES + 16L * message.body().capacity() + statement.estimateBoundBytes();
        List<Integer> oids = statement.resolveParameterOids(parser);
        addPortal(name, statement, textBytes, () -> {
            Command command = parser.parseCommand(statement.getText(), readParameters(message, statement, oids));
            Schema schema = command.findSchema();
            return new Portal(
                    command, parseFormats(message.readList(message::readCount), schema == null ? 0 : schema.size()));
        });
        sender.sendMessage('2');
    }

    /** A cursor is a portal that SQL has named. */
    void declareCursor(String name, Command.Select select) {
        addPortal(
                requireNewName(portals, "cursor", name),
                null,
                ENTRY_OVERHEAD_BYTES,
                () -> new Portal(select, _ -> false));
    }

    Portal getCursor(String name) {
        return getEntry(portals, "cursor", name).portal;
    }

    /** Closes the cursors, or only the one with {@code name} unless that is null. */
    void closeCursors(@Nullable String name) {
        if (name != null) {
            Portal _ = getCursor(name);
        }
        List.copyOf(portals.keySet()).stream()
                .filter(key -> name == null ? !key.isEmpty() : key.equals(name))
                .forEach(this::closePortal);
    }

    private void addPortal(
            String name, @Nullable PreparedStatement statement, long textBytes, Supplier<Portal> binder) {
        MemoryBudget.Reservation reservation = budget.reserveBytes(textBytes);
        try {
            OpenPortal open = new OpenPortal(binder.get(), statement, reservation, textBytes);
            resizeReservation(open);
            CatalogSnapshot snapshot = open.portal.findCatalog();
            if (snapshot != null) {
                catalogs.retainVersion(snapshot);
                open.catalogVersion = snapshot.getVersion();
            }
            portals.put(name, open);
        } catch (RuntimeException exception) {
            reservation.close();
            throw exception;
        }
    }

    private void resizeReservation(OpenPortal open) {
        open.reservation.resize(Math.max(open.textBytes, Math.min(open.portal.estimateBytes(), maxPortalBytes)));
    }

    private static List<Expression.Literal> readParameters(
            FrontendMessage message, PreparedStatement statement, List<Integer> oids) {
        IntPredicate isBinary = parseFormats(message.readList(message::readCount), oids.size());
        List<Optional<ByteBuffer>> values = message.readList(message::readValue);
        if (values.size() != oids.size()) {
            throw AustralisException.corrupt(
                    "the statement has " + oids.size() + " parameters, but got " + values.size() + " values");
        }
        List<Expression.Literal> parameters = new ArrayList<>();
        for (int index = 0; index < oids.size(); index++) {
            try {
                parameters.add(
                        statement.hasDeclaredType(index)
                                ? ValueCodec.readParameter(oids.get(index), values.get(index), isBinary.test(index))
                                : ValueCodec.readInferredParameter(
                                        oids.get(index), values.get(index), isBinary.test(index)));
            } catch (AustralisException error) {
                throw new AustralisException(
                        error.code(), "parameter $" + (index + 1) + ": " + error.getMessage(), error);
            }
        }
        return parameters;
    }

    /** One format code applies to all values, and none means text. */
    private static IntPredicate parseFormats(List<Integer> codes, int valueCount) {
        if (codes.size() > 1 && codes.size() != valueCount) {
            throw AustralisException.corrupt("got " + codes.size() + " format codes for " + valueCount + " values");
        }
        return index -> !codes.isEmpty() && codes.get(codes.size() == 1 ? 0 : index) == 1;
    }

    /** Returns at least one text, which is empty if the script has no statement. */
    private static List<SqlText> splitStatements(String script) {
        List<SqlText> texts = new ArrayList<>();
        for (TokenCursor tokens = new TokenCursor(SqlText.of(script)); !tokens.isAtEnd(); ) {
            if (!tokens.acceptTokens(";")) {
                texts.add(tokens.readText("a statement", false));
            }
        }
        return texts.isEmpty() ? List.of(SqlText.of("")) : texts;
    }

    private static <T> T getEntry(Map<String, T> entries, String kind, String name) {
        T entry = entries.get(name);
        if (entry == null) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND, kind + " " + Values.quoteText(name) + " does not exist");
        }
        return entry;
    }

    /** Only the unnamed entry may be replaced. */
    private static String requireNewName(Map<String, ?> entries, String kind, String name) {
        if (!name.isEmpty() && entries.containsKey(name)) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT, kind + " " + Values.quoteText(name) + " already exists");
        }
        if (!name.isEmpty() && entries.size() >= MAX_ENTRY_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a session has at most " + MAX_ENTRY_COUNT + " " + kind + "s");
        }
        return name;
    }
}

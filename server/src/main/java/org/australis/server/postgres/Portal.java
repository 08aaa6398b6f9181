package org.australis.server.postgres;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.core.schema.Schema;
import org.australis.server.select.SelectCursor;
import org.jspecify.annotations.Nullable;

/** One execution of a command, whose rows a client can fetch in several parts. */
final class Portal implements AutoCloseable {
    private final Command command;
    private final IntPredicate isBinary;
    private @Nullable SelectCursor cursor;
    private Batch rows = Batch.EMPTY;
    private int rowIndex;
    private boolean isFinished;

    /** {@code isBinary} tests the format of a result column. */
    Portal(Command command, IntPredicate isBinary) {
        this.command = command;
        this.isBinary = isBinary;
        if (command instanceof Command.Listing listing) {
            rows = listing.rows();
        }
    }

    @Nullable
    Schema findSchema() {
        return command.findSchema();
    }

    boolean isBinaryColumn(int column) {
        return isBinary.test(column);
    }

    void describe(MessageSender sender) {
        sender.sendRowDescription(command.findSchema(), isBinary);
    }

    /** Sends up to {@code maxRowCount} further rows, and whether those were the last. A completion of {@code cancellation} ends a SELECT. */
    void execute(MessageSender sender, long maxRowCount, CompletableFuture<?> cancellation) {
        if (command instanceof Command.Action action) {
            if (isFinished) {
                throw AustralisException.invalid("the portal has already run");
            }
            isFinished = true;
            String tag = action.action().get();
            if (tag.isEmpty()) {
                sender.sendMessage('I');
            } else {
                sender.sendStrings('C', tag);
            }
            return;
        }
        if (command instanceof Command.Select select && !isFinished) {
            SelectCursor current = cursor != null ? cursor : select.select().openCursor();
            cursor = current;
            Futures.addCallbacks(
                    cancellation, _ -> current.cancel(PostgresException.createCancellation()), current::cancel);
        }
        Schema schema = Objects.requireNonNull(command.findSchema());
        long rowCount = 0;
        for (; rowCount < maxRowCount && awaitRow(sender); rowCount++) {
            sender.sendRow(schema, rows, rowIndex++, isBinary);
        }
        if (isFinished) {
            sender.sendStrings('C', "SELECT " + rowCount);
        } else {
            sender.sendMessage('s');
        }
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
    }

    private boolean awaitRow(MessageSender sender) {
        if (rowIndex == rows.rowCount() && cursor != null && !isFinished) {
            try {
                rows = cursor.readBatch().join();
            } catch (CompletionException exception) {
                throw Futures.unwrapError(exception);
            }
            rowIndex = 0;
            if (rows.isEmpty() && !cursor.getCompleteness().isEmpty()) {
                sender.sendNotice(cursor.getCompleteness());
            }
        }
        isFinished = rowIndex == rows.rowCount();
        return !isFinished;
    }
}

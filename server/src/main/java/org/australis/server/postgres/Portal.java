package org.australis.server.postgres;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.core.schema.Schema;
import org.australis.server.select.SelectCursor;
import org.jspecify.annotations.Nullable;

/** One execution of a command, whose rows a client can fetch in several parts. */
final class Portal implements AutoCloseable {
    /** Null once a SELECT or a listing has begun, since it can be large and the portal lasts until its transaction ends. */
    private @Nullable Command command;

    private final @Nullable Schema schema;
    private final IntPredicate isBinary;
    private @Nullable SelectCursor cursor;

    /** Null once the cursor has failed. A failed SELECT is in no budget, so its rows must not stay. */
    private final AtomicReference<@Nullable Batch> heldRows = new AtomicReference<>(Batch.EMPTY);

    private int rowIndex;
    private long fetchedRowCount;
    private boolean isFinished;

    /** {@code isBinary} tests the format of a result column. */
    Portal(Command command, IntPredicate isBinary) {
        this.command = command;
        this.isBinary = isBinary;
        schema = command.findSchema();
        if (command instanceof Command.Listing listing) {
            heldRows.set(listing.rows());
        }
    }

    @Nullable
    Schema findSchema() {
        return schema;
    }

    /** Returns the memory that no SELECT counts: a statement that has not begun, or the rows of a listing. */
    long estimateBytes() {
        if (command instanceof Command.Select select) {
            return select.select().byteCount();
        }
        return cursor != null ? 0 : Objects.requireNonNull(heldRows.get()).estimateBytes();
    }

    /** Returns the catalog of a SELECT that has not begun, or null. */
    @Nullable
    CatalogSnapshot findCatalog() {
        return command instanceof Command.Select select ? select.select().snapshot() : null;
    }

    boolean isCursor() {
        return cursor != null || command instanceof Command.Select;
    }

    boolean isBinaryColumn(int column) {
        return isBinary.test(column);
    }

    void describe(MessageSender sender) {
        sender.sendRowDescription(schema, isBinary);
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
        if (command instanceof Command.Fetch fetch) {
            long limit = Math.min(maxRowCount, fetch.rowCount() - fetchedRowCount);
            long rowCount = fetch.cursor().sendRows(sender, limit, cancellation, isBinary);
            fetchedRowCount += rowCount;
            sendOutcome(sender, rowCount < limit || fetchedRowCount == fetch.rowCount(), "FETCH " + rowCount);
        } else {
            long rowCount = sendRows(sender, maxRowCount, cancellation, isBinary);
            sendOutcome(sender, isFinished, "SELECT " + rowCount);
        }
    }

    private static void sendOutcome(MessageSender sender, boolean isComplete, String tag) {
        if (isComplete) {
            sender.sendStrings('C', tag);
        } else {
            sender.sendMessage('s');
        }
    }

    private long sendRows(
            MessageSender sender, long maxRowCount, CompletableFuture<?> cancellation, IntPredicate isBinaryResult) {
        if (command instanceof Command.Select select) {
            cursor = select.select().openCursor();
            cursor.addCancellationListener(_ -> heldRows.set(null));
        }
        command = null;
        SelectCursor current = cursor;
        if (current != null && !isFinished) {
            Futures.addCallbacks(
                    cancellation, _ -> current.cancel(PostgresException.createCancellation()), current::cancel);
        }
        long rowCount = 0;
        for (Batch rows = heldRows.get(); rowCount < maxRowCount && !isFinished; rowCount++) {
            if (rows == null || rowIndex == rows.rowCount()) {
                rows = readNextRows(sender);
            }
            isFinished = rows.isEmpty();
            if (isFinished) {
                break;
            }
            if (!sender.trySendRow(
                    Objects.requireNonNull(schema), rows, rowIndex++, isBinaryResult, () -> heldRows.get() != null)) {
                rows = null;
            }
        }
        return rowCount;
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
    }

    /** Returns an empty batch after the last row, and throws the failure of the cursor. */
    private Batch readNextRows(MessageSender sender) {
        Batch rows;
        try {
            rows = cursor == null ? Batch.EMPTY : cursor.readBatch().join();
        } catch (CompletionException exception) {
            throw Futures.unwrapError(exception);
        }
        heldRows.updateAndGet(previous -> previous == null ? null : rows);
        rowIndex = 0;
        if (rows.isEmpty() && cursor != null && !cursor.getCompleteness().isEmpty()) {
            sender.sendNotice(cursor.getCompleteness());
        }
        return rows;
    }
}

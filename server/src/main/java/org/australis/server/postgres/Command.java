package org.australis.server.postgres;

import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.server.select.SelectService;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values, ready to run. */
sealed interface Command {
    /** A SELECT or DESCRIBE. */
    record Select(SelectService.PreparedSelect select) implements Command {}

    /** SHOW or EXPLAIN. Its columns are known only from its result, so it has already run. */
    record Listing(Schema schema, Batch rows) implements Command {}

    /** The next {@code rowCount} rows of a declared cursor. */
    record Fetch(Portal cursor, long rowCount) implements Command {}

    /** A statement without rows. {@code action} returns its command tag, or empty for an empty statement. */
    record Action(Supplier<String> action) implements Command {}

    default @Nullable Schema findSchema() {
        return switch (this) {
            case Select select -> select.select().schema();
            case Listing listing -> listing.schema();
            case Fetch fetch -> fetch.cursor().findSchema();
            case Action _ -> null;
        };
    }
}

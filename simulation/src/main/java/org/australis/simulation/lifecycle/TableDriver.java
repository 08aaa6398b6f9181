package org.australis.simulation.lifecycle;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.australis.client.RowBuffer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;

/**
 * The operator of a table, who adds a column. Only the streams with odd ids learn of it. From {@code firstValueSecond} on it has their
 * ids, and in all other rows it is NULL.
 */
final class TableDriver {
    private static final String COLUMN = "added";

    private final RunContext context;
    private final TableDefinition initialDefinition;
    private boolean isRequested;
    private long firstValueSecond = Long.MAX_VALUE;

    TableDriver(RunContext context, TableDefinition definition) {
        this.context = context;
        initialDefinition = definition;
    }

    String getName() {
        return initialDefinition.name();
    }

    void addColumn() {
        if (!isRequested) {
            isRequested = true;
            sendStatement();
        }
    }

    /** Returns {@code rowCount} rows of stream {@code id}, which the column amount numbers. */
    Batch createRows(int id, long second, int rowCount) {
        boolean hasColumn = hasColumn() && id % 2 == 1;
        RowBuffer rows = new RowBuffer(
                hasColumn
                        ? initialDefinition.withSchema(initialDefinition
                                .schema()
                                .append(List.of(new Field(COLUMN, DataType.VARCHAR.withNullable(true)))))
                        : initialDefinition);
        for (int amount = 0; amount < rowCount; amount++) {
            if (hasColumn && second >= firstValueSecond) {
                rows.appendRow(Instant.ofEpochSecond(second), id, amount, String.valueOf(id));
            } else {
                rows.appendRow(Instant.ofEpochSecond(second), id, amount);
            }
        }
        return rows.takeRows();
    }

    /** Returns a WITH item that has the name of the table, and omits each row with a wrong value in the added column. */
    Optional<String> formatCheckedRows() {
        return hasColumn()
                ? Optional.of(
                        getName() + " AS (SELECT ts, stream_id, amount FROM public." + getName() + " WHERE " + COLUMN
                                + " IS NOT DISTINCT FROM CASE WHEN MOD(stream_id, 2) = 1 AND ts >= TIMESTAMP '"
                                + Instant.ofEpochSecond(firstValueSecond)
                                        .toString()
                                        .replace('T', ' ')
                                        .replace("Z", "")
                                + "' THEN CAST(stream_id AS VARCHAR) END)")
                : Optional.empty();
    }

    private boolean hasColumn() {
        return firstValueSecond != Long.MAX_VALUE;
    }

    private void sendStatement() {
        context.statements()
                .sendStatement(
                        "ALTER TABLE " + getName() + " ADD COLUMN IF NOT EXISTS " + COLUMN + " VARCHAR",
                        _ -> confirmColumn(),
                        error -> {
                            if (error.code() == AustralisException.Code.UNAVAILABLE
                                    || error.code() == AustralisException.Code.CONFLICT) {
                                context.world().schedule(5 * Timestamps.SECOND, this::sendStatement);
                            } else {
                                context.world().fail(error);
                            }
                        });
    }

    private void confirmColumn() {
        firstValueSecond = context.computeMaxEventTime(context.world().getTime()) / Timestamps.SECOND + 1;
    }
}

package org.australis.server.postgres;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.australis.core.schema.Schema;
import org.australis.sql.syntax.SqlText;
import org.australis.transport.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement, and the columns by which its client decodes the rows of a portal that it does not describe. Each execution binds the text
 * again, so the catalog and the parameter values can change the columns.
 */
final class PreparedStatement implements AutoCloseable {
    /** A text, its tokens and what is bound from them. */
    private static final int BOUND_BYTES_PER_CHARACTER = 128;

    private static final int DESCRIBED_COLUMN_BYTES = 128;

    private final SqlText text;
    /** They are 0 where the client has declared no type. */
    private final List<Integer> declaredOids;

    /** Null until they are needed. A client that has been told them keeps using them, so they never change. */
    private @Nullable List<Integer> parameterOids;

    private final MemoryBudget budget;
    private final long textBytes;
    private final MemoryBudget.Reservation reservation;
    private @Nullable Schema describedSchema;
    /** Whether {@link #describedSchema} was derived without the values of the parameters. */
    private boolean isDescribedWithoutValues;

    private boolean isClosed;

    PreparedStatement(SqlText text, List<Integer> declaredOids, MemoryBudget budget, long textBytes) {
        this.text = text;
        this.declaredOids = declaredOids;
        this.budget = budget;
        this.textBytes = textBytes;
        reservation = budget.reserveBytes(textBytes);
    }

    static long estimateBoundBytes(String sql) {
        return (long) BOUND_BYTES_PER_CHARACTER * sql.length();
    }

    long estimateBoundBytes() {
        return estimateBoundBytes(text.text());
    }

    SqlText getText() {
        return text;
    }

    List<Integer> resolveParameterOids(CommandParser parser) {
        if (parameterOids == null) {
            try (MemoryBudget.Reservation _ = budget.reserveBytes(estimateBoundBytes())) {
                parameterOids = declaredOids.contains(0) ? parser.inferParameterOids(text, declaredOids) : declaredOids;
            }
        }
        return parameterOids;
    }

    boolean hasDeclaredType(int parameterIndex) {
        return declaredOids.get(parameterIndex) != 0;
    }

    /** Answers Describe Statement. Returns null for a statement without rows. */
    @Nullable
    Schema describeColumns(CommandParser parser) {
        Schema schema = deriveColumns(parser);
        recordColumns(schema, true);
        return schema;
    }

    /** The JDBC driver describes only the first portal of a statement. */
    void recordPortalColumns(@Nullable Schema schema) {
        if (describedSchema == null && !isClosed) {
            recordColumns(schema, false);
        }
    }

    /** Refuses a portal whose rows the client would decode wrongly. */
    void requireDescribedColumns(Portal portal, CommandParser parser) {
        Schema described = describedSchema;
        Schema actual = portal.findSchema();
        if (described == null || actual == null || hasEqualColumns(described, actual, _ -> true)) {
            return;
        }
        // If only the values of the parameters have changed a type, another description would be the same, and text is
        // still readable.
        if (!isDescribedWithoutValues
                || !hasEqualColumns(described, actual, portal::isBinaryColumn)
                || !described.equals(deriveColumns(parser))) {
            throw PostgresException.createStaleStatementError();
        }
    }

    @Override
    public void close() {
        isClosed = true;
        reservation.close();
    }

    private @Nullable Schema deriveColumns(CommandParser parser) {
        List<Integer> oids = resolveParameterOids(parser);
        try (MemoryBudget.Reservation _ = budget.reserveBytes(estimateBoundBytes())) {
            return parser.describeColumns(
                    text,
                    oids.stream()
                            .map(oid -> ValueCodec.readParameter(oid, Optional.empty(), false))
                            .toList());
        }
    }

    private void recordColumns(@Nullable Schema schema, boolean lacksValues) {
        reservation.resize(textBytes + (schema == null ? 0L : (long) DESCRIBED_COLUMN_BYTES * schema.size()));
        describedSchema = schema;
        isDescribedWithoutValues = lacksValues;
    }

    /** Compares all names, and the types of the columns that satisfy {@code needsEqualType}. */
    private static boolean hasEqualColumns(Schema first, Schema second, IntPredicate needsEqualType) {
        return first.size() == second.size()
                && IntStream.range(0, first.size())
                        .allMatch(column -> first.getField(column)
                                        .name()
                                        .equals(second.getField(column).name())
                                && (!needsEqualType.test(column)
                                        || first.getType(column).kind()
                                                == second.getType(column).kind()));
    }
}

package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.syntax.Position;

/**
 * Presents the finished rows of a relation to the planner as a table.
 *
 * @param values what the relation must compute for each row, in the order of the table's columns
 * @param relation has the columns of the original relation, of which the unused ones are NULL, and then the appended ones
 */
record DerivedTable(List<Expression> values, Relation relation) {
    static final String STREAM_NAME = "derived stream";
    static final String REFERENCE_NAME = "derived reference";

    /** A time that is equal in all rows, which makes them one group or partition. */
    static final Expression CONSTANT_TIME = new Expression.Literal("0", DataType.TIMESTAMP);

    /** Describes a stream table with those of {@code columnCount} columns that {@code uses} reference. It appends the time column {@code time}. */
    static DerivedTable describeStream(int columnCount, List<Expression> uses, Expression time) {
        return describeTable(columnCount, uses, List.of(time), false);
    }

    /** Like {@link #describeStream}, for a reference table that appends {@code keys} and a column that is never NULL. */
    static DerivedTable describeReference(int columnCount, List<Expression> uses, List<Expression> keys) {
        return describeTable(columnCount, uses, Lists.concatenate(keys, List.of(Literals.TRUE)), true);
    }

    static Schema createSchema(List<Expression> values) {
        return new Schema(Lists.map(values, value -> new Field("value", value.type())));
    }

    /** Returns a reference to the time column of {@link #relation}. */
    Expression getTimeColumn() {
        return new Expression.ColumnReference(
                relation.getColumnCount() - 1, values.getLast().type().withNullable(false));
    }

    /** Makes the last column of computed rows their result time. */
    static Batch applyTimeColumn(Batch rows, Position position) {
        Column.Longs times = (Column.Longs) rows.getColumn(rows.columns().length - 1);
        for (int row = 0; row < rows.rowCount(); row++) {
            long time = times.values()[row];
            if (times.isNull(row) || time < Timestamps.MIN_ROW_TIME || time > Timestamps.MAX_ROW_TIME) {
                throw position.createError(
                        "the time column is NULL or outside the years 1800 to 2199 in a row; remove such rows in a subquery");
            }
        }
        return new Batch(rows.rowCount(), times.values(), rows.columns());
    }

    private static DerivedTable describeTable(
            int columnCount, List<Expression> uses, List<Expression> appended, boolean isReference) {
        Map<Integer, Expression.ColumnReference> used =
                Expressions.collectColumns(uses).subMap(0, columnCount);
        List<Expression> values = Lists.concatenate(List.copyOf(used.values()), appended);
        int timeColumn = isReference ? -1 : values.size() - 1;
        List<Expression> stored = Lists.map(Lists.createRange(0, values.size()), index -> {
            DataType type = values.get(index).type();
            return new Expression.ColumnReference(index, index == timeColumn ? type.withNullable(false) : type);
        });
        List<Expression> columns = new ArrayList<>();
        for (int index = 0, storedIndex = 0; index < columnCount + appended.size(); index++) {
            columns.add(index >= columnCount || used.containsKey(index) ? stored.get(storedIndex++) : Literals.NULL);
        }
        TableDefinition definition = new TableDefinition(
                isReference ? REFERENCE_NAME : STREAM_NAME,
                createSchema(stored),
                isReference,
                timeColumn,
                -1,
                -1,
                Map.of());
        return new DerivedTable(
                values, new Relation.Calc(new Relation.Table(definition), new Selection(List.of(), columns)));
    }
}

package org.australis.sql.bind;

import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.australis.core.AustralisException;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.sql.function.FunctionTable;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.jspecify.annotations.Nullable;

/**
 * The columns that an expression can name.
 *
 * @param outer searched for a name that this scope lacks
 */
record Scope(List<Entry> entries, @Nullable Scope outer) {
    /**
     * A column.
     *
     * @param qualifier the table's name or alias, or empty
     * @param needsQualifier whether only a qualified name finds it, as for the second copy of a USING column
     * @param isHidden whether {@code *} omits it
     */
    record Entry(String qualifier, String name, Expression value, boolean needsQualifier, boolean isHidden) {
        Entry(String qualifier, String name, Expression value, boolean needsQualifier) {
            this(qualifier, name, value, needsQualifier, false);
        }

        Entry withValue(Expression newValue) {
            return new Entry(qualifier, name, newValue, needsQualifier, isHidden);
        }

        /** An empty {@code requestedQualifier} is an unqualified name. */
        boolean isVisibleThrough(String requestedQualifier) {
            return requestedQualifier.isEmpty() ? !needsQualifier : qualifier.equalsIgnoreCase(requestedQualifier);
        }
    }

    static Scope fromSchema(String qualifier, Schema schema) {
        List<Expression> columns = Expressions.referenceColumns(schema);
        return new Scope(
                Lists.map(
                        Lists.createRange(0, schema.size()),
                        index -> new Entry(qualifier, schema.getField(index).name(), columns.get(index), false)),
                null);
    }

    /** Hides the entries whose index satisfies {@code isHidden}. */
    Scope hideEntries(IntPredicate isHidden) {
        return new Scope(
                Lists.map(Lists.createRange(0, entries.size()), index -> {
                    Entry entry = entries.get(index);
                    return new Entry(
                            entry.qualifier(),
                            entry.name(),
                            entry.value(),
                            entry.needsQualifier(),
                            isHidden.test(index));
                }),
                outer);
    }

    Scope withOuter(Scope newOuter) {
        return new Scope(entries, newOuter);
    }

    Scope mapValues(UnaryOperator<Expression> mapper) {
        return new Scope(Lists.map(entries, entry -> entry.withValue(mapper.apply(entry.value()))), outer);
    }

    /** Returns a reference to each column of the relation that this scope names, by ascending index. */
    List<Expression> listColumns() {
        return List.copyOf(
                Expressions.collectColumns(Lists.map(entries, Entry::value)).values());
    }

    boolean hasName(String name) {
        return entries.stream().anyMatch(entry -> entry.name().equalsIgnoreCase(name))
                || (outer != null && outer.hasName(name));
    }

    List<Entry> listEntries(String qualifier) {
        return Lists.filter(entries, entry -> entry.isVisibleThrough(qualifier));
    }

    /** Returns the column, or null if there is none. An ambiguous name is an error without a position. */
    @Nullable
    Entry findEntry(String qualifier, String name) {
        List<Entry> visible = listEntries(qualifier);
        List<Entry> matches = Lists.filter(visible, entry -> entry.name().equalsIgnoreCase(name));
        if (matches.size() > 1) {
            throw AustralisException.invalid(
                    "column '" + name + "' is ambiguous; qualify it or rename one of the columns");
        }
        if (matches.size() == 1) {
            return matches.getFirst();
        }
        boolean hidesOuterTable = !qualifier.isEmpty() && !visible.isEmpty();
        return outer == null || hidesOuterTable ? null : outer.findEntry(qualifier, name);
    }

    /** Returns the column. A missing or ambiguous name is an error without a position. */
    Entry getEntry(String qualifier, String name) {
        Entry entry = findEntry(qualifier, name);
        if (entry != null) {
            return entry;
        }
        if (qualifier.isEmpty()) {
            FunctionTable.refuseNondeterministicName(name.toUpperCase(Locale.ROOT));
        }
        List<Entry> visible = listEntries(qualifier);
        if (visible.isEmpty() && !qualifier.isEmpty()) {
            if (outer != null) {
                return outer.getEntry(qualifier, name);
            }
            throw AustralisException.invalid("table or alias '" + qualifier + "' is not in the FROM clause");
        }
        String names = visible.stream().map(Entry::name).distinct().limit(30).collect(Collectors.joining(", "));
        throw AustralisException.invalid(
                "column '" + name + "' does not exist" + (names.isEmpty() ? "" : "; the columns are " + names));
    }

    String getColumnName(int index) {
        return entries.stream()
                .filter(entry -> entry.value() instanceof Expression.ColumnReference column && column.index() == index)
                .map(Entry::name)
                .findFirst()
                .orElseThrow();
    }
}

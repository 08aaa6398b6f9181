package org.australis.sql.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.schema.ClockSkew;
import org.australis.core.schema.CopyRegions;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.sql.logical.Lists;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;
import org.australis.sql.syntax.TypeParser;

/** Parses the column list and the options of CREATE TABLE. */
final class TableParser {
    static final int MAX_COLUMN_COUNT = 1000;
    static final List<String> LAYOUT_OPTIONS =
            List.of("delimiter", "columns", "null", "comment", OptionList.SET_OPTION);
    private static final List<String> STREAM_TABLE_OPTIONS = Stream.concat(
                    Stream.of(
                            "time_column",
                            "stream_column",
                            "site_column",
                            "retention",
                            ClockSkew.OPTION,
                            CopyRegions.OPTION,
                            "marker",
                            "marker_time"),
                    LAYOUT_OPTIONS.stream())
            .toList();
    private static final List<String> ALTERABLE_OPTIONS = STREAM_TABLE_OPTIONS.stream()
            .filter(option -> !option.endsWith("_column"))
            .toList();
    private static final List<DataType.Kind> NAME_KINDS =
            List.of(DataType.Kind.INT, DataType.Kind.BIGINT, DataType.Kind.VARCHAR);

    private TableParser() {}

    static TableDefinition parseDefinition(TokenCursor cursor, Position position, String name, boolean reference) {
        PrimaryKeyClause keyClause = new PrimaryKeyClause();
        Schema schema = parseColumns(cursor, keyClause);
        OptionList options = OptionList.parseOptions(cursor, reference ? LAYOUT_OPTIONS : STREAM_TABLE_OPTIONS);
        Map<String, String> remainingOptions = collectAlterableOptions(options);
        if (reference) {
            keyClause.requireAbsent(
                    "a reference table has no versions; remove the PRIMARY KEY, or use CREATE TABLE with a time column");
            return new TableDefinition(name, schema, true, -1, -1, -1, remainingOptions);
        }
        options.getLimit(ClockSkew.OPTION);
        if (options.getLimit("retention") != Timestamps.END) {
            keyClause.requireAbsent(
                    "a table with a PRIMARY KEY keeps every row, because a version of any age can be current;"
                            + " remove the retention option");
        }
        int timeColumn = findColumn(schema, options, "time_column", List.of(DataType.Kind.TIMESTAMP));
        timeColumn = timeColumn >= 0 ? timeColumn : findOnlyTimestampColumn(schema, position);
        int streamColumn = findColumn(schema, options, "stream_column", NAME_KINDS);
        int siteColumn = findColumn(schema, options, "site_column", NAME_KINDS);
        List<Field> fields = new ArrayList<>(schema.fields());
        List<Integer> primaryKey = keyClause.resolveColumns(schema, timeColumn);
        for (int column : Lists.concatenate(primaryKey, List.of(timeColumn))) {
            fields.set(
                    column,
                    new Field(fields.get(column).name(), schema.getType(column).withNullable(false)));
        }
        if (!primaryKey.isEmpty()) {
            remainingOptions.put("retention", "unlimited");
        }
        return new TableDefinition(
                name, new Schema(fields), false, timeColumn, streamColumn, siteColumn, remainingOptions, primaryKey, 0);
    }

    /** Parses {@code ADD [COLUMN] [IF NOT EXISTS] name type}, one or more times. */
    static List<Statement.AddedColumn> parseAddedColumns(TokenCursor cursor) {
        List<Statement.AddedColumn> columns = new ArrayList<>();
        do {
            cursor.expectToken("ADD");
            cursor.acceptTokens("COLUMN");
            boolean ifNotExists = cursor.acceptTokens("IF", "NOT", "EXISTS");
            String name = cursor.readIdentifier("a column name").text();
            DataType type = TypeParser.parseColumnType(cursor).withNullable(parseNullability(cursor));
            columns.add(new Statement.AddedColumn(new Field(name, type), ifNotExists));
        } while (cursor.acceptTokens(","));
        return columns;
    }

    private static boolean parseNullability(TokenCursor cursor) {
        return cursor.acceptTokens("NULL") || !cursor.acceptTokens("NOT", "NULL");
    }

    /** Parses the list of ALTER TABLE ... SET. */
    static Map<String, String> parseChangedOptions(TokenCursor cursor) {
        OptionList options = OptionList.parseList(cursor, ALTERABLE_OPTIONS);
        options.getLimit(ClockSkew.OPTION);
        options.getLimit("retention");
        return collectAlterableOptions(options);
    }

    /** Parses the list of ALTER TABLE ... RESET. */
    static List<String> parseRemovedOptions(TokenCursor cursor) {
        List<String> names = new ArrayList<>();
        cursor.expectToken("(");
        do {
            names.add(OptionList.readName(cursor, ALTERABLE_OPTIONS).getLowerCaseText());
        } while (cursor.acceptTokens(","));
        cursor.expectToken(")");
        return names;
    }

    private static Map<String, String> collectAlterableOptions(OptionList options) {
        options.getList(CopyRegions.OPTION);
        Map<String, String> values = new TreeMap<>();
        for (String option : ALTERABLE_OPTIONS) {
            String value = options.findText(option);
            if (value != null) {
                values.put(option, value);
            }
        }
        return values;
    }

    private static Schema parseColumns(TokenCursor cursor, PrimaryKeyClause keyClause) {
        Schema schema = Schema.of();
        cursor.expectToken("(");
        do {
            if (cursor.peekToken().matches("WATERMARK") && cursor.peekToken(1).matches("FOR")) {
                throw cursor.peekToken()
                        .position()
                        .createError(
                                "WATERMARK is not supported, because sources set the boundaries; use WITH (time_column = '...')"
                                        + " and 'ingest --max-disorder'");
            }
            if (keyClause.acceptTableConstraint(cursor)) {
                continue;
            }
            Token name = cursor.readIdentifier("a column name");
            if (schema.indexOf(name.text()) >= 0) {
                throw name.position().createError("column " + name.formatForMessage() + " is declared twice");
            }
            if (schema.size() == MAX_COLUMN_COUNT) {
                throw name.position()
                        .createError(
                                AustralisException.Code.LIMIT_EXCEEDED,
                                "a table has at most " + MAX_COLUMN_COUNT + " columns");
            }
            DataType type = TypeParser.parseColumnType(cursor);
            keyClause.acceptColumnConstraint(cursor, name);
            boolean nullable = parseNullability(cursor);
            keyClause.acceptColumnConstraint(cursor, name);
            schema = schema.append(List.of(new Field(name.text(), type.withNullable(nullable))));
        } while (cursor.acceptTokens(","));
        if (!cursor.acceptTokens(")")) {
            throw cursor.createSyntaxError("',' or ')'");
        }
        return schema;
    }

    private static int findColumn(Schema schema, OptionList options, String option, List<DataType.Kind> kinds) {
        Token value = options.findValue(option);
        if (value == null) {
            return -1;
        }
        int index = schema.indexOf(value.text());
        if (index < 0) {
            throw value.position()
                    .createError(option + " " + value.formatForMessage() + " is not a column of the table");
        }
        if (!kinds.contains(schema.getType(index).kind())) {
            throw value.position()
                    .createError(option + " " + value.formatForMessage() + " is " + schema.getType(index)
                            + ", but must be " + kinds.stream().map(Enum::name).collect(Collectors.joining(" or ")));
        }
        return index;
    }

    private static int findOnlyTimestampColumn(Schema schema, Position position) {
        int[] candidates = IntStream.range(0, schema.size())
                .filter(index -> schema.getType(index).kind() == DataType.Kind.TIMESTAMP)
                .toArray();
        if (candidates.length != 1) {
            throw position.createError("the table has " + candidates.length + " TIMESTAMP columns; name its event time"
                    + " with WITH (time_column = '...'), or use CREATE REFERENCE TABLE");
        }
        return candidates[0];
    }
}

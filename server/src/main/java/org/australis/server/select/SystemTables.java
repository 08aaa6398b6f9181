package org.australis.server.select;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.engine.plan.RecordSchema;
import org.australis.sql.QueryPlanner;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;
import org.australis.sql.syntax.TypeParser;
import org.jspecify.annotations.Nullable;

/** The tables of {@code information_schema} and {@code pg_catalog}, from which clients list tables and columns. */
public final class SystemTables {
    private static final long CATALOG_SCHEMA_OID = 11;
    private static final long PUBLIC_SCHEMA_OID = 2200;
    private static final long RECORDS_SCHEMA_OID = 2201;
    private static final long OWNER_OID = 10;
    private static final String DATABASE_NAME = "australis";

    /** The kinds of objects that Australis does not have. */
    private static final Set<String> EMPTY_TABLES = Set.of(
            "pg_attrdef",
            "pg_collation",
            "pg_constraint",
            "pg_cursors",
            "pg_enum",
            "pg_extension",
            "pg_index",
            "pg_inherits",
            "pg_opclass",
            "pg_policy",
            "pg_proc",
            "pg_publication",
            "pg_range",
            "pg_rewrite",
            "pg_sequence",
            "pg_statistic_ext",
            "pg_trigger");

    private static final Map<String, SystemTable> TABLES = Stream.of(
                    defineTable(
                            "information_schema.schemata",
                            "catalog_name TEXT, schema_name TEXT",
                            _ -> Stream.of(createRow(DATABASE_NAME, "public"), createRow(DATABASE_NAME, "records"))),
                    defineTable(
                            "information_schema.tables",
                            "table_catalog TEXT, table_schema TEXT, table_name TEXT, table_type TEXT",
                            catalog -> listRelations(catalog)
                                    .map(relation -> createRow(
                                            DATABASE_NAME,
                                            relation.schemaName(),
                                            relation.name(),
                                            relation.isView() ? "VIEW" : "BASE TABLE"))),
                    defineTable(
                            "information_schema.columns",
                            "table_catalog TEXT, table_schema TEXT, table_name TEXT, column_name TEXT, ordinal_position INT, is_nullable TEXT, data_type TEXT, udt_name TEXT, australis_type TEXT, column_default TEXT",
                            catalog -> listColumns(
                                    catalog,
                                    column -> createRow(
                                            DATABASE_NAME,
                                            column.relation().schemaName(),
                                            column.relation().name(),
                                            column.field().name(),
                                            column.number(),
                                            column.field().type().nullable() ? "YES" : "NO",
                                            column.getType().getSqlName(),
                                            column.getType().getInternalName(),
                                            column.field().type().toString()))),
                    defineTable(
                            "pg_catalog.pg_namespace",
                            "oid BIGINT, nspname TEXT, nspowner BIGINT",
                            _ -> Stream.of(
                                    createRow(CATALOG_SCHEMA_OID, "pg_catalog", OWNER_OID),
                                    createRow(PUBLIC_SCHEMA_OID, "public", OWNER_OID),
                                    createRow(RECORDS_SCHEMA_OID, "records", OWNER_OID))),
                    defineTable(
                            "pg_catalog.pg_class",
                            "oid BIGINT, relname TEXT, relnamespace BIGINT, relkind TEXT, relowner BIGINT, relpersistence TEXT, relreplident TEXT, relam BIGINT, reltablespace BIGINT, reloftype BIGINT, reltoastrelid BIGINT, relchecks INT,"
                                    + " relhasindex BOOL, relhasrules BOOL, relhastriggers BOOL, relrowsecurity BOOL, relforcerowsecurity BOOL, relispartition BOOL, reloptions TEXT",
                            catalog -> listRelations(catalog)
                                    .map(relation -> createRow(
                                            relation.computeOid(),
                                            relation.name(),
                                            relation.schemaName().equals("public")
                                                    ? PUBLIC_SCHEMA_OID
                                                    : RECORDS_SCHEMA_OID,
                                            relation.isView() ? "v" : "r",
                                            OWNER_OID,
                                            "p",
                                            "d"))),
                    defineTable(
                            "pg_catalog.pg_attribute",
                            "attrelid BIGINT, attname TEXT, attnum INT, atttypid BIGINT, atttypmod INT, attlen INT, attnotnull BOOL, attidentity TEXT, attgenerated TEXT, attisdropped BOOL, atthasdef BOOL, attcollation BIGINT",
                            catalog -> listColumns(
                                    catalog,
                                    column -> createRow(
                                            column.relation().computeOid(),
                                            column.field().name(),
                                            column.number(),
                                            column.getType().getOid(),
                                            computeTypeModifier(column.field().type()),
                                            column.getType().getLength(),
                                            !column.field().type().nullable(),
                                            "",
                                            ""))),
                    defineTable(
                            "pg_catalog.pg_type",
                            "oid BIGINT, typname TEXT, typnamespace BIGINT, typlen INT, typtype TEXT, typtypmod INT, typdelim TEXT, typbasetype BIGINT, typelem BIGINT, typarray BIGINT, typrelid BIGINT, typcollation BIGINT, typnotnull BOOL, typinput TEXT, typdefault TEXT",
                            _ -> Stream.of(PostgresType.values())
                                    .map(type -> createRow(
                                            type.getOid(),
                                            type.getInternalName(),
                                            CATALOG_SCHEMA_OID,
                                            type.getLength(),
                                            "b",
                                            -1,
                                            ","))),
                    defineTable(
                            "pg_catalog.pg_database",
                            "oid BIGINT, datname TEXT, datdba BIGINT, datallowconn BOOL, datistemplate BOOL",
                            _ -> Stream.of(createRow(1, DATABASE_NAME, OWNER_OID, true))),
                    defineTable(
                            "pg_catalog.pg_settings",
                            "name TEXT, setting TEXT",
                            _ -> Stream.of(
                                    createRow("max_index_keys", "32"),
                                    createRow("default_transaction_isolation", "read committed"))),
                    defineTable(
                            "pg_catalog.pg_constraint",
                            "oid BIGINT, conname TEXT, contype TEXT, conrelid BIGINT, confrelid BIGINT, conindid BIGINT, contypid BIGINT",
                            _ -> Stream.empty()),
                    defineTable(
                            "pg_catalog.pg_collation",
                            "oid BIGINT, collname TEXT, collnamespace BIGINT",
                            _ -> Stream.empty()),
                    defineTable("pg_catalog.pg_tablespace", "oid BIGINT, spcname TEXT", _ -> Stream.empty()),
                    defineTable("pg_catalog.pg_am", "oid BIGINT, amname TEXT", _ -> Stream.empty()),
                    defineTable("pg_catalog.pg_attrdef", "adrelid BIGINT, adnum INT, adbin TEXT", _ -> Stream.empty()),
                    defineTable(
                            "pg_catalog.pg_description",
                            "objoid BIGINT, classoid BIGINT, objsubid INT, description TEXT",
                            _ -> Stream.empty()))
            .collect(Collectors.toMap(table -> table.definition().name(), table -> table));

    /** A row of {@code rowLister} may omit its last columns. They are NULL if they are text, and otherwise 0 or false. */
    private record SystemTable(TableDefinition definition, Function<SelectCatalog, Stream<List<Object>>> rowLister) {}

    private record ListedRelation(String schemaName, String name, boolean isView, Supplier<Schema> columns) {
        /** Clients look up a relation's columns in a second statement, so its number must not depend on the other relations. */
        long computeOid() {
            CRC32 checksum = new CRC32();
            checksum.update((schemaName + "." + name).getBytes(StandardCharsets.UTF_8));
            return Math.max(checksum.getValue() >>> 1, 1 << 14);
        }
    }

    private record ListedColumn(ListedRelation relation, int number, Field field) {
        PostgresType getType() {
            return PostgresType.fromDataType(field.type());
        }
    }

    private SystemTables() {}

    /** Returns whether {@code name} is a table of {@code pg_catalog} that never has a row. It may lack a definition. */
    public static boolean isAlwaysEmpty(String name) {
        return EMPTY_TABLES.contains(name);
    }

    public static @Nullable TableDefinition findDefinition(String qualifiedName) {
        SystemTable table = TABLES.get(qualifiedName);
        return table == null ? null : table.definition();
    }

    /** Returns PostgreSQL's encoding of the precision and scale of a DECIMAL, or -1 for another type. */
    private static int computeTypeModifier(DataType type) {
        return type.kind() == DataType.Kind.DECIMAL ? (type.precision() << 16) + type.scale() + Integer.BYTES : -1;
    }

    static Batch readRows(String qualifiedName, SelectCatalog catalog) {
        SystemTable table = Objects.requireNonNull(TABLES.get(qualifiedName));
        Schema schema = table.definition().schema();
        BatchBuilder builder = new BatchBuilder(schema, 0);
        table.rowLister().apply(catalog).forEach(row -> {
            for (int column = 0; column < schema.size(); column++) {
                DataType type = schema.getType(column);
                Values.appendObject(
                        builder.getColumn(column),
                        type,
                        column < row.size() ? row.get(column) : type.kind() == DataType.Kind.VARCHAR ? null : "0");
            }
            builder.endRow(0);
        });
        return builder.build();
    }

    /** Returns the SELECT that lists the columns of the relation which the rest of a DESCRIBE names. */
    static SqlText formatDescription(TokenCursor tokens, SelectCatalog catalog) {
        boolean isRecord = tokens.acceptTokens("records", ".");
        Token name = tokens.readIdentifier("a table, view or query name");
        if (!tokens.isAtEnd()) {
            throw tokens.createSyntaxError("';'");
        }
        List<ListedRelation> matches = listRelations(catalog)
                .filter(relation -> relation.name().equals(name.getLowerCaseText()))
                .toList();
        if (matches.isEmpty() || (isRecord && catalog.findRecord(name.getLowerCaseText()) == null)) {
            throw name.position()
                    .createError(
                            AustralisException.Code.NOT_FOUND,
                            "table, view or query " + name.formatForMessage() + " does not exist");
        }
        // The name of an existing relation has no quote.
        ListedRelation relation = isRecord ? matches.getLast() : matches.getFirst();
        return new SqlText(
                "SELECT column_name AS name, australis_type AS type, is_nullable = 'YES' AS nullable FROM information_schema.columns WHERE table_schema = '%s' AND table_name = '%s' ORDER BY ordinal_position"
                        .formatted(relation.schemaName(), relation.name()),
                name.position());
    }

    /** A record is listed in the schema {@code public}, unless a table or view has its name. */
    private static Stream<ListedRelation> listRelations(SelectCatalog catalog) {
        CatalogSnapshot snapshot = catalog.snapshot();
        return Stream.of(
                        snapshot.list(TableEntry.KIND).stream()
                                .map(table -> new ListedRelation(
                                        "public", table.definition().name(), false, table.definition()::schema)),
                        snapshot.list(ViewEntry.KIND).stream()
                                .map(view -> new ListedRelation(
                                        "public",
                                        view.name(),
                                        true,
                                        () -> QueryPlanner.validateView(SqlText.of(view.sql()), catalog)
                                                .schema())),
                        snapshot.list(QueryEntry.KIND).stream()
                                .filter(query -> query.name().equals(query.resolveQueryName()))
                                .map(query -> new ListedRelation(
                                        catalog.findTable(query.name()) == null
                                                        && catalog.findViewText(query.name()) == null
                                                ? "public"
                                                : "records",
                                        query.name(),
                                        false,
                                        () -> RecordSchema.mergeSchemas(query.listVersions(snapshot).stream()
                                                .map(QueryEntry::plan)
                                                .toList()))))
                .flatMap(relations -> relations);
    }

    private static Stream<List<Object>> listColumns(
            SelectCatalog catalog, Function<ListedColumn, List<Object>> rowFactory) {
        return listRelations(catalog).flatMap(relation -> {
            Schema schema = relation.columns().get();
            return IntStream.range(0, schema.size())
                    .mapToObj(index -> rowFactory.apply(new ListedColumn(relation, index + 1, schema.getField(index))));
        });
    }

    private static SystemTable defineTable(
            String name, String columns, Function<SelectCatalog, Stream<List<Object>>> rowLister) {
        TokenCursor tokens = new TokenCursor(SqlText.of(columns));
        List<Field> fields = new ArrayList<>();
        do {
            fields.add(new Field(tokens.readToken().text(), TypeParser.parseColumnType(tokens)));
        } while (tokens.acceptTokens(","));
        return new SystemTable(new TableDefinition(name, new Schema(fields), true, -1, -1, -1, Map.of()), rowLister);
    }

    private static List<Object> createRow(Object... values) {
        return List.of(values);
    }
}

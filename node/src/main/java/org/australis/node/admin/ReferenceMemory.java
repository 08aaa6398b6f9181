package org.australis.node.admin;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.BatchCodec;
import org.australis.core.schema.Field;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.wire.WireReader;
import org.australis.engine.join.ReferenceJoinOperator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that decoded reference tables and their indexes take. The bound is for the whole cluster, since any node can
 * come to host every query. See journal/bugs/N351-reference-table-memory.md.
 */
final class ReferenceMemory {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;

    /** The joins that agree in these share one index on a node. One with a {@code valueKey} orders the rows of the one without. */
    private record Index(
            String table,
            List<Integer> keys,
            int columnCount,
            @Nullable Object valueKey) {}

    private ReferenceMemory() {}

    /** Throws LIMIT_EXCEEDED if no query could read a table with {@code encodedRows}. It does not decode them. */
    static void checkTable(String name, Schema schema, byte[] encodedRows) {
        requireSize(estimateTableBytes(schema, encodedRows, 1, 0), "reference table '" + name + "' and one index");
    }

    /** Throws LIMIT_EXCEEDED if {@code plan} adds an index, and the indexes of all queries then exceed the bound. */
    static void checkQuery(QueryPlan plan, CatalogSnapshot snapshot) {
        Set<Index> addedIndexes = findIndexes(plan);
        if (addedIndexes.isEmpty()) {
            return;
        }
        Set<Index> indexes = new HashSet<>();
        snapshot.list(QueryEntry.KIND).forEach(query -> indexes.addAll(findIndexes(query.plan())));
        if (indexes.addAll(addedIndexes)) {
            requireSize(
                    estimateIndexBytes(indexes, snapshot),
                    "the reference tables of all queries that are not purged, with an index for each set of join keys,");
        }
    }

    /** Returns the size of the reference tables, their encodings and their indexes that {@code plans} need together. */
    static long estimateBytes(List<QueryPlan> plans, CatalogSnapshot snapshot) {
        Set<Index> indexes = new HashSet<>();
        plans.forEach(plan -> indexes.addAll(findIndexes(plan)));
        // A dropped query can outlast its table.
        indexes.removeIf(index -> snapshot.find(ReferenceTableEntry.KIND, index.table()) == null
                || snapshot.find(TableEntry.KIND, index.table()) == null);
        return estimateIndexBytes(indexes, snapshot)
                + indexes.stream()
                        .map(Index::table)
                        .distinct()
                        .mapToLong(table ->
                                snapshot.get(ReferenceTableEntry.KIND, table).batch().length)
                        .sum();
    }

    private static long estimateIndexBytes(Set<Index> indexes, CatalogSnapshot snapshot) {
        List<String> tables = indexes.stream()
                .filter(index -> index.valueKey() == null)
                .map(Index::table)
                .toList();
        List<String> valueIndexTables = indexes.stream()
                .filter(index -> index.valueKey() != null)
                .map(Index::table)
                .toList();
        return tables.stream()
                .distinct()
                .mapToLong(table -> estimateTableBytes(
                        snapshot.get(TableEntry.KIND, table).definition().schema(),
                        snapshot.get(ReferenceTableEntry.KIND, table).batch(),
                        Collections.frequency(tables, table),
                        Collections.frequency(valueIndexTables, table)))
                .sum();
    }

    private static Set<Index> findIndexes(QueryPlan plan) {
        Set<Index> indexes = new HashSet<>();
        for (PlanNode.ReferenceJoin join : ReferenceJoinOperator.listJoins(plan)) {
            int columnCount = join.tableSchema().size();
            indexes.add(new Index(join.table(), join.tableKeys(), columnCount, null));
            ReferenceJoinOperator.listValueIndexKeys(join)
                    .forEach(key -> indexes.add(new Index(join.table(), join.tableKeys(), columnCount, key)));
        }
        return indexes;
    }

    private static long estimateTableBytes(Schema schema, byte[] encodedRows, int indexCount, int valueIndexCount) {
        long rowCount = new WireReader(encodedRows).readCount(BatchCodec.MAX_ROW_COUNT);
        long rowBytes = Long.BYTES;
        long textBytes = 0;
        for (Field field : schema.fields()) {
            PhysicalType type = field.type().physicalType();
            rowBytes += type == PhysicalType.LONG || type == PhysicalType.DOUBLE ? Long.BYTES : Integer.BYTES;
            textBytes = type == PhysicalType.BYTES ? encodedRows.length : textBytes;
        }
        return (rowCount * rowBytes + textBytes) * (1 + indexCount)
                + rowCount * ReferenceJoinOperator.INDEX_BYTES_PER_ROW * indexCount
                + rowCount * ReferenceJoinOperator.VALUE_INDEX_BYTES_PER_ROW * valueIndexCount;
    }

    private static void requireSize(long byteCount, String subject) {
        if (byteCount > MAX_BYTES) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    subject + " would take " + byteCount + " bytes of memory; the limit is " + MAX_BYTES
                            + ", a quarter of the node's heap");
        }
    }
}

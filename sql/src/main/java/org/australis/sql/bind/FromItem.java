package org.australis.sql.bind;

import org.australis.sql.catalog.RecordTable;
import org.australis.sql.logical.Relation;

/** A relation in a FROM clause and the names of its columns. */
record FromItem(Relation relation, Scope scope) {
    static FromItem fromQuery(BoundQuery query, String qualifier) {
        int hiddenIndex = query.relation() instanceof Relation.Table table
                        && RecordTable.findQueryName(table.definition().name()) != null
                ? table.definition().timeColumn()
                : -1;
        return new FromItem(
                query.relation(),
                Scope.fromSchema(qualifier, query.schema()).hideEntries(index -> index == hiddenIndex));
    }
}

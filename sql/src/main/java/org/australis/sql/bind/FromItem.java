package org.australis.sql.bind;

import org.australis.sql.logical.Relation;

/** A relation in a FROM clause and the names of its columns. */
record FromItem(Relation relation, Scope scope) {
    static FromItem fromQuery(BoundQuery query, String qualifier) {
        return new FromItem(query.relation(), Scope.fromSchema(qualifier, query.schema()));
    }
}

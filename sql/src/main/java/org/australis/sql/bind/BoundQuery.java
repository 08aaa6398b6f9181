package org.australis.sql.bind;

import java.util.List;
import org.australis.core.schema.Schema;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Relation;
import org.australis.sql.syntax.Position;

/** A logical plan with the names and types of its columns. */
public record BoundQuery(Relation relation, Schema schema) {
    BoundQuery removeDuplicates(boolean emitsOpenGroups, Position position) {
        return new BoundQuery(
                new Relation.Aggregate(
                        relation, Expressions.referenceColumns(schema), List.of(), emitsOpenGroups, position),
                schema);
    }
}

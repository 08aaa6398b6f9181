package org.australis.sql.bind;

import org.australis.core.schema.Schema;
import org.australis.sql.logical.Relation;

/** A logical plan with the names and types of its columns. */
public record BoundQuery(Relation relation, Schema schema) {}

package org.australis.sql;

import java.util.List;
import org.australis.core.schema.Schema;

/**
 * A valid view.
 *
 * @param dependencies the tables and views that it reads, directly or through other views
 */
public record ViewDescription(Schema schema, List<String> dependencies) {}

/** Plans as text, for EXPLAIN. Nothing here loads Calcite. */
package org.australis.sql.explain;

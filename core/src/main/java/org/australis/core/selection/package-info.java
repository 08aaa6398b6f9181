/** The part of a table that a node requests from an ingest member: streams, columns, and ranges of column values. */
package org.australis.core.selection;

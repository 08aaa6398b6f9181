/** Reads a span of a query's stable record, and writes Parquet. */
package org.australis.connectors.export;

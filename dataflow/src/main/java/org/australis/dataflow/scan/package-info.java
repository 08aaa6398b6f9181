/** Runs scans over a node's ingest partitions, and recomputes their output for a consumer that fetches it. */
package org.australis.dataflow.scan;

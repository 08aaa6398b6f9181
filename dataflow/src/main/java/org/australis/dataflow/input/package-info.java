/** Brings the selected rows of ingest partitions to the nodes that run scans. Start with {@code ScanReader}. */
package org.australis.dataflow.input;

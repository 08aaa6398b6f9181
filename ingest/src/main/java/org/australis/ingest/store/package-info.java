/** One member's copy of a partition: the log, the segments offered outside it, and the view that scans read. */
package org.australis.ingest.store;

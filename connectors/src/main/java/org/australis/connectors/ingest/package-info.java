/** Sends files and standard input to a cluster: reordering, boundaries, pacing and resumption. */
package org.australis.connectors.ingest;

/** Ingest log, catalog, placement, fragment hosting and recovery. */
package org.australis.cluster;

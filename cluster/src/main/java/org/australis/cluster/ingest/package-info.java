/** The replicated ingest log. */
package org.australis.cluster.ingest;

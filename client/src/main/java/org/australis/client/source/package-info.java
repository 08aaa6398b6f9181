/** The source side of ingest: spooling, hedging and resending of segments. */
package org.australis.client.source;

/** Sockets on which {@code ingest} receives lines of text. */
package org.australis.connectors.listen;

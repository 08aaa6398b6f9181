/** Runs one-shot SELECTs on a node, for the binary protocol, the HTTP API and the PostgreSQL protocol. */
package org.australis.server.select;

/** The messages between a source and the members of an ingest partition, and the log positions that they name. */
package org.australis.protocol.source;

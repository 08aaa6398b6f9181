/** The state that follows from a prefix of the ingest log: streams, their covered spans, and fences. */
package org.australis.ingest.state;

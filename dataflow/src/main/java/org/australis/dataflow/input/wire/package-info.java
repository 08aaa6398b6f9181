/** The messages between an ingest member and a node that reads its rows. See docs/input-protocol.md. */
package org.australis.dataflow.input.wire;

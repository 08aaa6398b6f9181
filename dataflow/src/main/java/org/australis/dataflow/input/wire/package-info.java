/** The messages between an ingest member and a node that reads its rows. See docs/wire-protocol.md#input. */
package org.australis.dataflow.input.wire;

/** The ingest member's end of the input protocol. It selects and encodes rows, and runs no query. */
package org.australis.dataflow.input.member;

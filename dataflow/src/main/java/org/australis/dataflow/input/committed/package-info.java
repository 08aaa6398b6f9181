/** Reads long spans of committed rows from the ingest members, in time order and without the buffer of the live input. */
package org.australis.dataflow.input.committed;

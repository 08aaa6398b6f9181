/** The entries of an ingest log, and the chunk files that hold them. */
package org.australis.ingest.log;

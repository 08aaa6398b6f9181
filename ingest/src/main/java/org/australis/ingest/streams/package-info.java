/** Creating, pausing and closing streams: the calls to a partition's primary, and the caller's side of them. */
package org.australis.ingest.streams;

/** Decides what enters an ingest log: validation of segments, first content wins, and the sessions of sources. */
package org.australis.ingest.admission;

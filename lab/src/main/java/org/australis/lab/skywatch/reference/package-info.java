/** The results that a run is checked against: DuckDB's, and those of the engine in one process without failures. */
package org.australis.lab.skywatch.reference;

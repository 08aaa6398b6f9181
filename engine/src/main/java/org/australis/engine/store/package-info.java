/** Keyed state in immutable sorted runs, on the heap and in files. See journal/sorted-runs.md. */
package org.australis.engine.store;

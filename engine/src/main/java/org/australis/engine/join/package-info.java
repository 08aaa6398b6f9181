/**
 * Interval joins and reference table joins. Rows are held in immutable chunks that are indexed by key and time, so a fork
 * copies only a list of chunks.
 */
package org.australis.engine.join;

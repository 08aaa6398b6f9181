/**
 * The roofline: a hand-written loop for each of the queries A to D. The loops know the range of each key, add doubles
 * inexactly, and handle neither NULLs nor checkpoints.
 */
package org.australis.benchmarks.loop;

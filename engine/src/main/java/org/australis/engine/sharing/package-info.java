/**
 * Lets the scans of different queries share work on one instance of a batch. No query registers or waits for another's step, and
 * sharing changes the speed and the memory, but no row or error count.
 */
package org.australis.engine.sharing;

/** The real cluster code under a seeded scheduler with faults. */
package org.australis.simulation;

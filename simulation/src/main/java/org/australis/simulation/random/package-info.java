/** Seeded random simulations and the soak command. */
package org.australis.simulation.random;

/** Simulations in which work takes time, under a temporary overload. */
package org.australis.simulation.overload;

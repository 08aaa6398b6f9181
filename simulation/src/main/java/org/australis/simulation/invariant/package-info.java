/** The product's promises, as checks of a recorded history. */
package org.australis.simulation.invariant;

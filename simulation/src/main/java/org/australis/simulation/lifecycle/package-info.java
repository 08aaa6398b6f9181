/** The simulation of {@code australis soak --lifecycle}: statements on streams, queries and nodes during random faults. */
package org.australis.simulation.lifecycle;

/** The topology, input and queries of a simulation, and their failure-free results. */
package org.australis.simulation.workload;

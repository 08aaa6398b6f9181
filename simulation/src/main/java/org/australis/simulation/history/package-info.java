/** What a simulation records for the invariants: the clients' histories and the state of machines and links. */
package org.australis.simulation.history;

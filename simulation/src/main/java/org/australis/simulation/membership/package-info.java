/** Random statements that create, pause and close streams, checked against the acknowledged rows. */
package org.australis.simulation.membership;

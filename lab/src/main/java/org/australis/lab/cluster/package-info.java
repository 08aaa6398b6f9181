/** Runs a cluster as one process per node on this machine, and injects process and network faults. */
package org.australis.lab.cluster;

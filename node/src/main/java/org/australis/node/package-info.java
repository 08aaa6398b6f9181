/** Assembles a node from the catalog, ingest and dataflow. It does I/O only through its endpoint, so the simulation runs it too. */
package org.australis.node;

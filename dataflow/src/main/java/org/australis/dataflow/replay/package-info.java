/**
 * Computes the stable output of a backlog. A <i>job</i> is a pure function of committed input: it reads one span once for several
 * queries, on any node. {@link org.australis.dataflow.replay.ReplayScheduler} divides a node's backlog into jobs, and
 * {@link org.australis.dataflow.replay.ReplayRole} lets one replica replay for all.
 */
package org.australis.dataflow.replay;

/** Runs a node's share of the queries: the stage replicas assigned to it, and the scans that consumers ask it for. */
package org.australis.cluster.fragment;

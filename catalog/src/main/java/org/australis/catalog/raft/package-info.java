/** The voters of the catalog: MicroRaft over the node's scheduler, storage and sessions. */
package org.australis.catalog.raft;

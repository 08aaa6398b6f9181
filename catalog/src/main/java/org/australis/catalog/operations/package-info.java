/** Draining and removing nodes, and the check that nodes are safe to stop. */
package org.australis.catalog.operations;

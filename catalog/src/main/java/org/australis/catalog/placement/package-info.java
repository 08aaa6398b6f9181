/** Chooses the nodes of a query's fragments, and divides its delay bound among them. */
package org.australis.catalog.placement;

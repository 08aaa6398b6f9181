/**
 * Fallback heads: replicas that start without the catalog, for subscribers that a split has cut off from every chain of a query. They
 * run the whole plan over the reachable input, and all their output is tentative.
 */
package org.australis.dataflow.fallback;

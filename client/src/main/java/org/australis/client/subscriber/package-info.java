/** The subscriber: merges the output of a query's replicas into one sequence of events. */
package org.australis.client.subscriber;

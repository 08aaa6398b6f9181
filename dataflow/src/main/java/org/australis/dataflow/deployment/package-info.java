/** What a node's scans and stage replicas share: the deployed query, and the interface of a feed's producer. */
package org.australis.dataflow.deployment;

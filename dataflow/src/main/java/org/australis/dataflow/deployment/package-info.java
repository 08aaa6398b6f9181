/** A deployed query and its fragments, as a node's replicas see them. */
package org.australis.dataflow.deployment;

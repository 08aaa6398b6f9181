/** The tentative lanes of a plan with several fragments. docs/lane-protocol.md describes the protocol. */
package org.australis.dataflow.chain;

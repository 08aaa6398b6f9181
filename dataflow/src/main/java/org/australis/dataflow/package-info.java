/** Hosts a node's fragments, and runs its stage replicas: their inputs, output logs, checkpoints and recovery. */
package org.australis.dataflow;

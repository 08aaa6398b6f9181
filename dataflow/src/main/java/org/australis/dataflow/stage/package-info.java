/** The contract between a stage replica, which owns the stored state and the output, and the runtime that computes them. */
package org.australis.dataflow.stage;

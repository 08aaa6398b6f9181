/** What the steps of all lanes have in common: their programs and output, and the threads and memory of their node. */
package org.australis.dataflow.step;

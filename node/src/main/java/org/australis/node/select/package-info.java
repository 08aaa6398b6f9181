/** Reads what a one-shot SELECT needs from the other nodes. */
package org.australis.node.select;

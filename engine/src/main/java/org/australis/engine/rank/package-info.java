/** Top-N ranking. */
package org.australis.engine.rank;

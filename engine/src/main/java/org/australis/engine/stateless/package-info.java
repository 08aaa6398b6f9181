/** Operators that emit the output of each batch at once and keep no rows. */
package org.australis.engine.stateless;

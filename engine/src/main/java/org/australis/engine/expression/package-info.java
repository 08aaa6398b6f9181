/**
 * Compiles expressions to loops over whole batches.
 *
 * <p>An {@code Expression} is first lowered to a {@code Term}, which has only calls of static methods and NULL logic. The
 * constants and column indexes of a term are then replaced by parameters. What remains is its shape, and one hidden class
 * is generated per shape and shared by all queries of the process.
 */
package org.australis.engine.expression;

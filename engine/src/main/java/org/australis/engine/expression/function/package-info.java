/**
 * The scalar functions that generated code calls. A value is a boolean, a long (every exact type), a double or a {@code
 * Text}, and is never NULL. A function that can fail declares {@code EvaluationException}. Results are identical on every
 * CPU and in every time zone.
 */
package org.australis.engine.expression.function;

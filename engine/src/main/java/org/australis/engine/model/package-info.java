/**
 * Evaluates ONNX models, one row at a time. All arithmetic is in doubles, in a fixed order, with {@link StrictMath}, so a result is
 * bit-identical on every CPU and for every batch size.
 */
package org.australis.engine.model;

/** Immutable columnar batches, and their ordering, hashing and encoding. */
package org.australis.core.batch;

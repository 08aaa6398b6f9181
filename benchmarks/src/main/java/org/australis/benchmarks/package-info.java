/** {@code australis bench peers}: comparisons with other engines. See docs/internals/peers.md. */
package org.australis.benchmarks;

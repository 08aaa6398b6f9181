/** {@code australis bench peers}: comparisons with other engines. See docs/peers.md. */
package org.australis.benchmarks;

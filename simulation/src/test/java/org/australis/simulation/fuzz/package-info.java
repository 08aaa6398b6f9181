/** Seeded mutation fuzzers for everything that parses bytes or statements. */
@NullMarked
package org.australis.simulation.fuzz;

import org.jspecify.annotations.NullMarked;

/** Verifies a recorded run and turns it into figures, a latency timeline and a list of violations. */
package org.australis.lab.skywatch.report;

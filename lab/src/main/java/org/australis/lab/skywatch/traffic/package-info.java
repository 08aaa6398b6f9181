/** The Sky Watch input tables as a pure function of a seed, so that any part can be generated again independently. */
package org.australis.lab.skywatch.traffic;

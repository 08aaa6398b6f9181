/** Checks and times one-shot SELECTs over stored Sky Watch traffic. */
package org.australis.lab.skywatch.select;

/** {@code australis bench history}: queries with 30 days of state, under live input and faults. */
package org.australis.lab.longstate;

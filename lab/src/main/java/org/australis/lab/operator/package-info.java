/** Single-threaded measurements of the stateful operators, without a cluster. */
package org.australis.lab.operator;

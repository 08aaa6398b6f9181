/** Data structures that several stateful operators share. */
package org.australis.engine.state;

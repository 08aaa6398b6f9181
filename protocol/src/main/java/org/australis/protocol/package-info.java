/** The messages and value types that nodes and clients share. The client API exposes some, so their names are fixed. */
package org.australis.protocol;

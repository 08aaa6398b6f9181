/** The hold-off between the rows of a key. */
package org.australis.engine.throttle;

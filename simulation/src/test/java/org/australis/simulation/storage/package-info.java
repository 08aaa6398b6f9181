/** Tests of stored files under power losses, failed syncs and damage. */
@NullMarked
package org.australis.simulation.storage;

import org.jspecify.annotations.NullMarked;

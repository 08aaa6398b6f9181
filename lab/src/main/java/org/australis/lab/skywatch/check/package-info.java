/** Records what subscribers receive, and checks the record against the promises. */
package org.australis.lab.skywatch.check;

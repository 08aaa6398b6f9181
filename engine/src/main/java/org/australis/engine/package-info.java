/** Physical plan, operators and expression code generation. */
package org.australis.engine;

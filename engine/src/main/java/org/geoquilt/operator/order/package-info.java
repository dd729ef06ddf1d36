/** Operators that put rows in order: sorting, top-N and window functions. */
package org.geoquilt.operator.order;

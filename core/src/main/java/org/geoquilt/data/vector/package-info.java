/**
 * Columnar batches, in which rows pass between operators.
 *
 * <p>A vector is never changed once it has been handed on, so any number of batches may share it.
 */
package org.geoquilt.data.vector;

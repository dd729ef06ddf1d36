/**
 * Values and how they travel: SQL types, columns in batches, and errors with their SQLSTATE.
 *
 * <p>A vector is never changed once it has been handed on, so any number of batches may share it.
 */
package org.geoquilt.data.type;

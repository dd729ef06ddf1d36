/**
 * The intermediate representation of scalar expressions: immutable, typed trees that are equal when
 * their contents are. Plans carry them between nodes.
 */
package org.geoquilt.expression.ir;

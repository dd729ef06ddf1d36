/**
 * The commands of {@code ./geoquilt}. Each exits with 0 only if it did what it was asked, and
 * otherwise says in a line or two what a person can do about it.
 */
package org.geoquilt.cli;

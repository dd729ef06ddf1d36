/**
 * A step of the build, which no node runs: puts the polls of {@link
 * org.geoquilt.runtime.Checkpoint} into compiled classes. Woven code computes what it did before.
 */
package org.geoquilt.runtime.weave;

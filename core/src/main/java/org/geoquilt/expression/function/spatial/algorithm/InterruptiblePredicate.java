package org.geoquilt.expression.function.spatial.algorithm;

import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.operation.relateng.TopologyPredicate;

/**
 * A predicate whose evaluation can be stopped, and fails before it fills the heap. RelateNG keeps
 * every crossing of two shapes, and asks after each few whether the answer is known.
 */
public final class InterruptiblePredicate implements TopologyPredicate {
  private static final int QUESTIONS_A_STEP = 256;
  private static final long BYTES_PER_QUESTION = 300;

  private final TopologyPredicate predicate;
  private final HeapGuard guard = new HeapGuard();
  private int questions;

  public InterruptiblePredicate(TopologyPredicate predicate) {
    this.predicate = predicate;
  }

  @Override
  public boolean isKnown() {
    if (++questions % QUESTIONS_A_STEP == 0) {
      Checkpoint.pass();
      guard.took(QUESTIONS_A_STEP * BYTES_PER_QUESTION);
    }
    return predicate.isKnown();
  }

  @Override
  public String name() {
    return predicate.name();
  }

  @Override
  public boolean requireSelfNoding() {
    return predicate.requireSelfNoding();
  }

  @Override
  public boolean requireInteraction() {
    return predicate.requireInteraction();
  }

  @Override
  public boolean requireCovers(boolean ofFirst) {
    return predicate.requireCovers(ofFirst);
  }

  @Override
  public boolean requireExteriorCheck(boolean ofFirst) {
    return predicate.requireExteriorCheck(ofFirst);
  }

  @Override
  public void init(int dimension, int otherDimension) {
    predicate.init(dimension, otherDimension);
  }

  @Override
  public void init(Envelope box, Envelope otherBox) {
    predicate.init(box, otherBox);
  }

  @Override
  public void updateDimension(int inOne, int inOther, int dimension) {
    predicate.updateDimension(inOne, inOther, dimension);
  }

  @Override
  public void finish() {
    predicate.finish();
  }

  @Override
  public boolean value() {
    return predicate.value();
  }
}

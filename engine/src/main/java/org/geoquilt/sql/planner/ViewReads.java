package org.geoquilt.sql.planner;

/**
 * What a view's query has read so far, directly or through other views. It counts from the moment
 * that the view is named, since a recursive query reads its tables before the view is translated.
 */
final class ViewReads {
  /** The reads of the query that names this view, or null. */
  private final ViewReads outer;

  private boolean hasConcealedTable;
  private boolean hasChangedRelation;

  private ViewReads(ViewReads outer) {
    this.outer = outer;
  }

  /** Returns the reads of a query that is not part of a view. */
  static ViewReads outermost() {
    return new ViewReads(null);
  }

  ViewReads ofInnerView() {
    return new ViewReads(this);
  }

  void noteConcealedTable() {
    for (ViewReads reads = this; reads != null; reads = reads.outer) {
      reads.hasConcealedTable = true;
    }
  }

  void noteChangedRelation() {
    for (ViewReads reads = this; reads != null; reads = reads.outer) {
      reads.hasChangedRelation = true;
    }
  }

  /** Whether it reads a table that the statement's role cannot read in full. */
  boolean hasConcealedTable() {
    return hasConcealedTable;
  }

  /** Whether it reads the past of a relation that has other rows or another name today. */
  boolean hasChangedRelation() {
    return hasChangedRelation;
  }
}

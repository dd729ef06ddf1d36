# A worker with another cluster's log joins

**Shown by** `QuorumRejoinTest`. A worker had lost its lineage file, and its only rows were still in its log. It joined a new cluster, and so hid that the coordinators' directories were gone.

**Cause.** Recovery kept a log with foreign records, but only a foreign segment *file* counted as evidence of another cluster.

**Fix.** Both count. A worker that has only merged segments must now also be a known member.

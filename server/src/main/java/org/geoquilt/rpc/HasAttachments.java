package org.geoquilt.rpc;

import java.util.List;

/**
 * A request that has blocks of bytes which other requests repeat, such as a plan. A connection
 * sends each block once, and afterwards only its name and the bytes that have changed. The handler
 * gets the whole request, and need not know of this.
 */
public interface HasAttachments<Q> {
  /**
   * One block. Blocks of the same name should differ in few positions; if they differ in many, that
   * only costs bytes.
   */
  @SuppressWarnings("ArrayRecordComponent") // Attachments are never compared.
  record Attachment(int name, byte[] bytes) {}

  List<Attachment> attachments();

  /** Returns the same request with other blocks, given in the order of {@link #attachments}. */
  Q withAttachments(List<byte[]> blocks);
}

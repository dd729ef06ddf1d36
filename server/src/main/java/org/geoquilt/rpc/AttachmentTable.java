package org.geoquilt.rpc;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.geoquilt.rpc.HasAttachments.Attachment;

/**
 * Delta encoding against a dynamic table, as in HPACK: the last attachment of each name that has
 * crossed a connection. Both ends have one. They stay equal because the receiver reads every
 * attachment that the sender writes, in the same order, and both evict by the same rule.
 *
 * <pre>
 * attachment = name: int32, length: int16, { kept: int16, changed: int16, the changed bytes }
 * </pre>
 */
final class AttachmentTable {
  /** A request with more than these carries its attachments within itself. */
  private static final int MOST_REQUEST_BYTES = 24 << 10;

  private static final int MOST_TABLE_BYTES = 64 << 10;

  /** Each attachment counts for so much beyond its bytes, which bounds their number too. */
  private static final int ENTRY_BYTES = 64;

  /** A changed stretch grows by this much at a time, and ends before so many equal bytes. */
  private static final int STEP_BYTES = 16;

  /** The least recently used comes first. */
  private final SequencedMap<Integer, byte[]> last = new LinkedHashMap<>();

  private int bytes;

  /** Whether the attachments of one request surely fit in a frame. */
  static boolean fit(List<Attachment> attachments) {
    long total = 0;
    for (Attachment attachment : attachments) {
      total += ENTRY_BYTES + attachment.bytes().length;
    }
    return total <= MOST_REQUEST_BYTES;
  }

  void write(Attachment attachment, ByteBuf out) {
    byte[] block = attachment.bytes();
    byte[] old = last.getOrDefault(attachment.name(), Frame.EMPTY);
    out.writeInt(attachment.name()).writeShort(block.length);
    for (int at = 0; at < block.length; ) {
      int from = at + equalBytes(old, block, at, block.length);
      int to = from;
      while (to < block.length && equalBytes(old, block, to, to + STEP_BYTES) < STEP_BYTES) {
        to = Math.min(block.length, to + STEP_BYTES);
      }
      out.writeShort(from - at).writeShort(to - from).writeBytes(block, from, to - from);
      at = to;
    }
    remember(attachment.name(), block);
  }

  private static int equalBytes(byte[] old, byte[] block, int from, int limit) {
    int to = Math.min(limit, Math.min(old.length, block.length));
    int mismatch = from >= to ? 0 : Arrays.mismatch(old, from, to, block, from, to);
    return mismatch < 0 ? to - from : mismatch;
  }

  /** Returns the very same array as last time if nothing has changed. Nobody may write to it. */
  @SuppressWarnings("ReferenceEquality")
  byte[] read(ByteBuf in) {
    int name = in.readInt();
    int length = in.readUnsignedShort();
    byte[] old = last.getOrDefault(name, Frame.EMPTY);
    byte[] block = length == old.length ? old : Arrays.copyOf(old, length);
    for (int at = 0; at < length; ) {
      at += in.readUnsignedShort();
      int changed = in.readUnsignedShort();
      block = changed > 0 && block == old ? old.clone() : block;
      in.readBytes(block, at, changed);
      at += changed;
    }
    remember(name, block);
    return block;
  }

  private void remember(int name, byte[] block) {
    byte[] replaced = last.putLast(name, block);
    bytes += block.length + (replaced == null ? ENTRY_BYTES : -replaced.length);
    while (bytes > MOST_TABLE_BYTES) {
      bytes -= ENTRY_BYTES + last.pollFirstEntry().getValue().length;
    }
  }
}

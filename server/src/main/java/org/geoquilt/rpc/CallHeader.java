package org.geoquilt.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.rpc.HasAttachments.Attachment;

/**
 * The payload of an {@code OPEN} frame. Encoding and decoding one change the {@link
 * AttachmentTable}, so each that is encoded must be written, and each that arrives decoded.
 *
 * @param method the position of its {@link MethodDeclaration} among those of the connection
 * @param incarnations from a caller that has a catalog
 * @param attachments the blocks that were taken out of the request
 */
record CallHeader(int method, Optional<Incarnations> incarnations, List<byte[]> attachments) {
  static byte[] encode(
      int method,
      Optional<Incarnations> incarnations,
      List<Attachment> attachments,
      AttachmentTable table) {
    ByteBuf out = Unpooled.buffer().writeInt(method).writeBoolean(incarnations.isPresent());
    incarnations.ifPresent(known -> out.writeLong(known.caller()).writeLong(known.called()));
    attachments.forEach(attachment -> table.write(attachment, out));
    return ByteBufUtil.getBytes(out);
  }

  static CallHeader decode(byte[] payload, AttachmentTable table) {
    ByteBuf in = Unpooled.wrappedBuffer(payload);
    int method = in.readInt();
    Optional<Incarnations> incarnations =
        in.readBoolean()
            ? Optional.of(new Incarnations(in.readLong(), in.readLong()))
            : Optional.empty();
    List<byte[]> attachments = new ArrayList<>();
    while (in.isReadable()) {
      attachments.add(table.read(in));
    }
    return new CallHeader(method, incarnations, attachments);
  }
}

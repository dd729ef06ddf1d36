package org.geoquilt.rpc;

import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The payload of an {@code OPEN} frame.
 *
 * @param method the position of its {@link MethodDeclaration} among those of the connection
 * @param incarnations from a caller that has a catalog
 */
record CallHeader(int method, Optional<Incarnations> incarnations) {
  byte[] encode() {
    ByteBuffer payload =
        ByteBuffer.allocate(Integer.BYTES + (incarnations.isPresent() ? 2 * Long.BYTES : 0));
    payload.putInt(method);
    incarnations.ifPresent(known -> payload.putLong(known.caller()).putLong(known.called()));
    return payload.array();
  }

  static CallHeader decode(byte[] bytes) {
    ByteBuffer payload = ByteBuffer.wrap(bytes);
    return new CallHeader(
        payload.getInt(),
        payload.hasRemaining()
            ? Optional.of(new Incarnations(payload.getLong(), payload.getLong()))
            : Optional.empty());
  }
}

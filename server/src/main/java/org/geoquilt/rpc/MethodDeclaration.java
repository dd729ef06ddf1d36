package org.geoquilt.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * What a caller says of a method before its first call of it on a connection. It is plain text, so
 * that a node of any release can read it and say why it refuses.
 *
 * @param version see {@link WireFormat#versionOf}
 * @param addressee the node that the caller means, since an address may have passed to another
 */
record MethodDeclaration(String name, String version, String addressee) {
  byte[] encode() {
    return String.join("\n", name, version, addressee).getBytes(UTF_8);
  }

  static MethodDeclaration decode(byte[] payload) {
    String[] lines = new String(payload, UTF_8).split("\n", 3);
    return new MethodDeclaration(lines[0], lines[1], lines[2]);
  }
}

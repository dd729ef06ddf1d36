package org.geoquilt.pgwire;

import com.google.common.base.Ascii;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.session.state.DateStyleSetting;

/** What a new connection is for. */
sealed interface StartupMessage {
  int MAX_BYTES = 10_000;
  int VERSION = 3 << 16;
  int CANCEL_CODE = 80877102;
  int SSL_CODE = 80877103;
  int GSS_CODE = 80877104;

  record Cancel(CancelKey key) implements StartupMessage {}

  /** The user, the database and initial settings, by name. */
  record Open(Map<String, String> parameters) implements StartupMessage {}

  /** A request for TLS, or else for GSSAPI. Another of these messages follows it. */
  record Encrypt(boolean byTls) implements StartupMessage {}

  static StartupMessage read(DataInputStream input, MessageWriter writer) throws IOException {
    FrontendMessage message = FrontendMessage.read(input, MAX_BYTES);
    int code = message.integer();
    if (code == CANCEL_CODE) {
      return new Cancel(new CancelKey(message.integer(), message.integer()));
    } else if (code == SSL_CODE || code == GSS_CODE) {
      return new Encrypt(code == SSL_CODE);
    } else if (code >>> 16 == VERSION >>> 16) {
      return open(code, message, writer);
    }
    throw new ProtocolException("unsupported frontend protocol: the server speaks 3.0");
  }

  private static Open open(int version, FrontendMessage message, MessageWriter writer) {
    Map<String, String> given = new LinkedHashMap<>();
    List<String> extensions = new ArrayList<>();
    String options = "";
    for (String name = message.string(); !name.isEmpty(); name = message.string()) {
      String value = message.string();
      if (name.startsWith("_pq_.")) {
        extensions.add(name);
      } else if (name.equals("options")) {
        options = value;
      } else {
        given.put(Ascii.toLowerCase(name), value);
      }
    }
    Map<String, String> parameters = StartupOptions.parse(options);
    // pgJDBC always sends DateStyle=ISO, which keeps an order that the options gave.
    given.forEach(
        (name, value) ->
            parameters.merge(
                name,
                value,
                name.equalsIgnoreCase(DateStyleSetting.NAME)
                    ? DateStyleSetting::combine
                    : (_, last) -> last));
    if (version != VERSION || !extensions.isEmpty()) {
      writer.negotiateProtocol(VERSION, extensions);
    }
    return new Open(parameters);
  }
}

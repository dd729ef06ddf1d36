package org.geoquilt.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Ints;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** One request of a browser, and its one answer. */
record ConsoleRequest(HttpExchange exchange) {
  static final ObjectMapper JSON = new ObjectMapper();

  private static final int MAX_BODY_BYTES = 1 << 20;

  /** Scripts, styles and data come from this server alone, and no other page may frame this one. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  String method() {
    return exchange.getRequestMethod();
  }

  InetSocketAddress peer() {
    return exchange.getRemoteAddress();
  }

  String path() {
    return exchange.getRequestURI().getRawPath();
  }

  /** Null if there is none. */
  String authorization() {
    return exchange.getRequestHeaders().getFirst("Authorization");
  }

  String parameter(String name) {
    return find(name).orElseThrow(() -> invalid("the parameter " + name + " is missing"));
  }

  Optional<String> find(String name) {
    String query = Objects.toString(exchange.getRequestURI().getRawQuery(), "");
    return Arrays.stream(query.split("&"))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> URLDecoder.decode(pair.substring(name.length() + 1), UTF_8))
        .findFirst();
  }

  int number(String name) {
    Integer number = Ints.tryParse(parameter(name));
    if (number == null) {
      throw invalid("the parameter " + name + " must be an integer");
    }
    return number;
  }

  static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  String text() throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the console takes at most 1 MiB of SQL; use psql");
    }
    return new String(body, UTF_8);
  }

  void answer(Object value) throws IOException {
    answer("application/json", JSON.writeValueAsBytes(value));
  }

  void answer(String mediaType, byte[] body) throws IOException {
    stream(mediaType).write(body);
  }

  /** Makes the answer, which has not begun, one that can be cut off. */
  SeverableOutput severable() {
    SeverableOutput answer = new SeverableOutput(exchange.getResponseBody());
    exchange.setStreams(null, answer);
    return answer;
  }

  /** Begins an answer of unknown length. The caller must not close it. */
  OutputStream stream(String mediaType) throws IOException {
    return begin(HttpURLConnection.HTTP_OK, mediaType);
  }

  void refuse(int status, String reason) throws IOException {
    begin(status, "text/plain; charset=utf-8").write(reason.getBytes(UTF_8));
  }

  /** Throws if the answer has begun, since then only a cut connection can tell the browser. */
  void fail(SqlException error) throws IOException {
    if (exchange.getResponseCode() > 0) {
      throw new IOException(error);
    }
    int status =
        switch (error.state()) {
          case INVALID_AUTHORIZATION, INVALID_PASSWORD -> HttpURLConnection.HTTP_UNAUTHORIZED;
          default -> HttpURLConnection.HTTP_BAD_REQUEST;
        };
    begin(status, "application/json").write(JSON.writeValueAsBytes(RunEvent.Failure.of(error)));
  }

  private OutputStream begin(int status, String mediaType) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Type", mediaType);
    headers.set("Content-Security-Policy", POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cross-Origin-Resource-Policy", "same-origin");
    headers.set("Cache-Control", "no-store");
    // The server would log a warning for each HEAD that is offered a body, and anybody can send
    // one.
    boolean bodiless = method().equals("HEAD");
    exchange.sendResponseHeaders(status, bodiless ? -1 : 0);
    return bodiless ? OutputStream.nullOutputStream() : exchange.getResponseBody();
  }
}

package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;

/** As much of an S3 server as a load uses, with faults that MinIO cannot be made to have. */
final class LoopbackBucket implements AutoCloseable {
  static final String ADDRESS = "s3://atlas";
  private static final int PAGE = 2;

  volatile boolean givesTokens = true;
  volatile boolean allowsListing = true;

  /** If it is not null, this is the body of every page of a listing but the first. */
  volatile String laterPages;

  /** The policy allows only the keys and the listings that start with this. */
  volatile String allowedPrefix = "";

  private final Map<String, byte[]> objects;
  private final HttpServer server;

  /** The objects must be in the order of their keys. */
  LoopbackBucket(Map<String, byte[]> objects) throws IOException {
    this.objects = objects;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serve);
    server.start();
  }

  Map<String, String> variables() {
    return Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void serve(HttpExchange exchange) throws IOException {
    String key = exchange.getRequestURI().getPath().replaceFirst("^/atlas/?", "");
    byte[] body = key.isEmpty() && allowsListing ? listing(exchange) : objects.get(key);
    try (exchange) {
      if (!(key.isEmpty() ? prefixOf(exchange) : key).startsWith(allowedPrefix)) {
        exchange.sendResponseHeaders(403, -1);
      } else if (body == null) {
        exchange.sendResponseHeaders(allowsListing ? 404 : 403, -1);
      } else if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().set("Content-Length", Integer.toString(body.length));
        exchange.sendResponseHeaders(200, -1);
      } else {
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private static String parameter(HttpExchange exchange, String name, String absent) {
    Map<String, String> asked =
        Splitter.on('&').withKeyValueSeparator('=').split(exchange.getRequestURI().getRawQuery());
    return URLDecoder.decode(asked.getOrDefault(name, absent), UTF_8);
  }

  private static String prefixOf(HttpExchange exchange) {
    return parameter(exchange, "prefix", "");
  }

  private byte[] listing(HttpExchange exchange) {
    String prefix = prefixOf(exchange);
    int skipped = Integer.parseInt(parameter(exchange, "continuation-token", "0"));
    if (skipped > 0 && laterPages != null) {
      return laterPages.getBytes(UTF_8);
    }
    List<String> rest =
        objects.keySet().stream().filter(key -> key.startsWith(prefix)).skip(skipped).toList();
    StringBuilder page = new StringBuilder("<ListBucketResult>");
    page.append("<IsTruncated>%s</IsTruncated>".formatted(rest.size() > PAGE));
    if (rest.size() > PAGE && givesTokens) {
      page.append("<NextContinuationToken>%s</NextContinuationToken>".formatted(skipped + PAGE));
    }
    for (String key : rest.subList(0, Math.min(PAGE, rest.size()))) {
      page.append(
          "<Contents><Key>%s</Key><Size>%s</Size></Contents>"
              .formatted(key, objects.get(key).length));
    }
    return page.append("</ListBucketResult>").toString().getBytes(UTF_8);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}

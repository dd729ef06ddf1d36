package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;

/** As much of an S3 server as backups and exports use, with the faults that S3's manual allows. */
final class UnreliableStore implements AutoCloseable {
  /** What happens to one request. */
  enum Fate {
    SERVED,
    /** It takes effect, and the client is told of an internal error. */
    REPLY_LOST,
    /** It takes effect, and the reply has a status that is no status. */
    REPLY_GARBLED,
    DENIED
  }

  /** What the store does with If-None-Match. */
  enum Conditions {
    OBEYED,
    IGNORED,
    NOT_IMPLEMENTED
  }

  /** A request publishes if it makes an object appear. */
  record Request(String method, String key, Map<String, String> query) {
    boolean publishes() {
      return method.equals(query.containsKey("uploadId") ? "POST" : "PUT");
    }
  }

  private record Stored(byte[] bytes, Map<String, List<String>> metadata) {}

  private record Upload(Map<String, List<String>> metadata, Map<Integer, byte[]> parts) {}

  private record Reply(int status, byte[] body) {
    static Reply of(String xml) {
      return new Reply(200, xml.getBytes(UTF_8));
    }

    static Reply error(int status, String code) {
      return new Reply(status, ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8));
    }
  }

  /** It is asked before each request, on that request's thread, and may hold it up. */
  volatile Function<Request, Fate> fates = _ -> Fate.SERVED;

  volatile Conditions conditions = Conditions.OBEYED;
  volatile boolean startsWithEmptyPage;
  volatile int mostBytesOfARange = Integer.MAX_VALUE;

  private final Map<String, Stored> objects = new ConcurrentSkipListMap<>();
  private final Map<String, Upload> uploads = new HashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;
  private int uploadsBegun;

  UnreliableStore() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serve);
    server.setExecutor(threads);
    server.start();
  }

  Map<String, String> variables() {
    return Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Returns the text of each object whose key starts so. */
  Map<String, String> texts(String prefix) {
    return objects.entrySet().stream()
        .filter(each -> each.getKey().startsWith(prefix))
        .collect(
            Collectors.toMap(Map.Entry::getKey, each -> new String(each.getValue().bytes, UTF_8)));
  }

  private void serve(HttpExchange exchange) throws IOException {
    Map<String, String> query = new HashMap<>();
    for (String pair :
        Splitter.on('&').split(Objects.toString(exchange.getRequestURI().getRawQuery(), ""))) {
      List<String> sides = Splitter.on('=').splitToList(pair);
      query.put(sides.getFirst(), URLDecoder.decode(sides.getLast(), UTF_8));
    }
    Request request =
        new Request(
            exchange.getRequestMethod(),
            exchange.getRequestURI().getPath().replaceFirst("^/atlas/?", ""),
            query);
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      Fate fate = fates.apply(request);
      Reply reply =
          fate == Fate.DENIED ? Reply.error(403, "AccessDenied") : apply(request, body, exchange);
      reply = fate == Fate.REPLY_LOST ? Reply.error(500, "InternalError") : reply;
      reply = fate == Fate.REPLY_GARBLED ? Reply.error(-1, "") : reply;
      boolean isBare = request.method.equals("HEAD") || reply.body.length == 0;
      exchange.getResponseHeaders().set("ETag", "\"tag\"");
      exchange.sendResponseHeaders(reply.status, isBare ? -1 : reply.body.length);
      if (!isBare) {
        exchange.getResponseBody().write(reply.body);
      }
    }
  }

  private synchronized Reply apply(Request request, byte[] body, HttpExchange exchange) {
    Map<String, List<String>> metadata = new HashMap<>(exchange.getRequestHeaders());
    metadata.keySet().removeIf(name -> !name.startsWith("X-amz-meta-"));
    if (request.query.containsKey("list-type")) {
      return list(request.query);
    } else if (request.query.containsKey("uploads")) {
      uploads.put("" + ++uploadsBegun, new Upload(metadata, new TreeMap<>()));
      return Reply.of("<Result><UploadId>" + uploadsBegun + "</UploadId></Result>");
    } else if (request.query.containsKey("uploadId")) {
      return continueUpload(request, body);
    } else if (!request.method.equals("PUT")) {
      return read(request, exchange);
    }
    boolean isConditional = exchange.getRequestHeaders().containsKey("If-None-Match");
    if (isConditional && conditions == Conditions.NOT_IMPLEMENTED) {
      return Reply.error(501, "NotImplemented");
    } else if (isConditional
        && conditions == Conditions.OBEYED
        && objects.containsKey(request.key)) {
      return Reply.error(412, "PreconditionFailed");
    }
    objects.put(request.key, new Stored(body, metadata));
    return Reply.of("");
  }

  private Reply continueUpload(Request request, byte[] body) {
    String id = request.query.get("uploadId");
    Upload upload = request.method.equals("PUT") ? uploads.get(id) : uploads.remove(id);
    if (upload == null) {
      return Reply.error(404, "NoSuchUpload");
    } else if (request.method.equals("PUT")) {
      upload.parts.put(Integer.valueOf(request.query.get("partNumber")), body);
    } else if (request.publishes()) {
      byte[] whole = Bytes.concat(upload.parts.values().toArray(byte[][]::new));
      objects.put(request.key, new Stored(whole, upload.metadata));
      return Reply.of("<Result><ETag>tag</ETag></Result>");
    }
    return Reply.of("");
  }

  private Reply read(Request request, HttpExchange exchange) {
    Stored stored = objects.get(request.key);
    if (stored == null) {
      return Reply.error(404, "NoSuchKey");
    } else if (request.method.equals("HEAD")) {
      exchange.getResponseHeaders().putAll(stored.metadata);
      return Reply.of("");
    }
    List<String> range =
        Splitter.onPattern("[=-]").splitToList(exchange.getRequestHeaders().getFirst("Range"));
    int from = Integer.parseInt(range.get(1));
    if (from >= stored.bytes.length) {
      return Reply.error(416, "InvalidRange");
    }
    int asked = Math.min(Integer.parseInt(range.get(2)) + 1, stored.bytes.length) - from;
    int to = from + Math.min(asked, mostBytesOfARange);
    exchange
        .getResponseHeaders()
        .set("Content-Range", "bytes %d-%d/%d".formatted(from, to - 1, stored.bytes.length));
    return new Reply(206, Arrays.copyOfRange(stored.bytes, from, to));
  }

  private Reply list(Map<String, String> query) {
    String page =
        startsWithEmptyPage && !query.containsKey("continuation-token")
            ? "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"
            : objects.keySet().stream()
                .filter(key -> key.startsWith(query.get("prefix")))
                .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
                .collect(Collectors.joining("", "<IsTruncated>false</IsTruncated>", ""));
    return Reply.of("<ListBucketResult>" + page + "</ListBucketResult>");
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}

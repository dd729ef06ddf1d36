package org.geoquilt.console;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.security.auth.module.UnixSystem;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.geoquilt.node.FreePorts;
import org.geoquilt.node.TestCluster;

/** Headless Chromium, driven by the WebDriver protocol. It can reach nothing but this machine. */
final class Browser implements AutoCloseable {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Process driver;
  private final String session;

  Browser(Path downloads) throws IOException {
    int port = FreePorts.take(1);
    driver = new ProcessBuilder("chromedriver", "--port=" + port).redirectErrorStream(true).start();
    BufferedReader output = driver.inputReader();
    if (output.lines().noneMatch(line -> line.contains("started successfully"))) {
      throw new AssertionError("chromedriver did not start");
    }
    List<String> flags =
        new ArrayList<>(
            List.of(
                "--headless",
                "--window-size=1440,1000",
                "--disable-dev-shm-usage",
                "--use-angle=swiftshader",
                "--enable-unsafe-swiftshader",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"));
    if (new UnixSystem().getUid() == 0) {
      flags.add("--no-sandbox");
    }
    Map<String, Object> options =
        Map.of("args", flags, "prefs", Map.of("download.default_directory", downloads.toString()));
    Map<String, Object> wanted =
        Map.of("goog:chromeOptions", options, "goog:loggingPrefs", Map.of("browser", "SEVERE"));
    String sessions = "http://127.0.0.1:" + port + "/session";
    JsonNode created =
        call("POST", sessions, Map.of("capabilities", Map.of("alwaysMatch", wanted)));
    session = sessions + "/" + created.get("sessionId").asText();
  }

  void open(String url) {
    post("/url", Map.of("url", url));
  }

  /** The value of a JavaScript expression, or of the promise that it gives. */
  JsonNode evaluate(String expression, Object... arguments) {
    return post("/execute/sync", Map.of("script", "return " + expression, "args", arguments));
  }

  void await(String condition, Object... arguments) {
    try {
      TestCluster.await(() -> evaluate(condition, arguments).asBoolean());
    } catch (AssertionError never) {
      String page = evaluate("document.body.innerText").asText();
      throw new AssertionError("awaited " + List.of(arguments) + " in:\n" + page, never);
    }
  }

  void awaitText(String selector, String part) {
    await(
        "document.querySelector(arguments[0])?.textContent.includes(arguments[1])", selector, part);
  }

  /** With the mouse, in the middle of the element. */
  void click(String selector) {
    post("/element/" + find(selector) + "/click", Map.of());
  }

  void type(String selector, String keys) {
    post("/element/" + find(selector) + "/value", Map.of("text", keys));
  }

  /** Types wherever the focus is, even in a shadow root. Control stays down for the next key. */
  void press(String keys) {
    List<Map<String, String>> actions = new ArrayList<>();
    for (String stroke : keys.split("(?<!\uE009)", 0)) {
      stroke
          .chars()
          .forEach(key -> actions.add(Map.of("type", "keyDown", "value", Character.toString(key))));
      stroke
          .chars()
          .forEach(key -> actions.add(Map.of("type", "keyUp", "value", Character.toString(key))));
    }
    post(
        "/actions",
        Map.of("actions", List.of(Map.of("type", "key", "id", "keyboard", "actions", actions))));
  }

  /** Sends a command of the DevTools protocol, for what WebDriver cannot do. */
  void devTools(String command, Map<String, Object> parameters) {
    post("/goog/cdp/execute", Map.of("cmd", command, "params", parameters));
  }

  /** Makes every request of the page fail at once while the steps last. */
  void whileOffline(Runnable steps) {
    devTools("Network.enable", Map.of());
    devTools("Network.setBlockedURLs", Map.of("urls", List.of("*/api/*")));
    try {
      steps.run();
    } finally {
      devTools("Network.setBlockedURLs", Map.of("urls", List.of()));
    }
  }

  private String find(String selector) {
    return post("/element", Map.of("using", "css selector", "value", selector))
        .elements()
        .next()
        .asText();
  }

  /** Errors since the last call: exceptions, failed requests, breaches of policy. */
  List<String> complaints() {
    return post("/se/log", Map.of("type", "browser")).findValuesAsText("message");
  }

  void screenshot(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    Files.write(
        file, Base64.getDecoder().decode(call("GET", session + "/screenshot", null).asText()));
  }

  private JsonNode post(String path, Map<String, Object> body) {
    return call("POST", session + path, body);
  }

  private JsonNode call(String method, String url, Map<String, Object> body) {
    try {
      HttpRequest.BodyPublisher content =
          body == null
              ? BodyPublishers.noBody()
              : BodyPublishers.ofByteArray(ConsoleRequest.JSON.writeValueAsBytes(body));
      HttpRequest request = HttpRequest.newBuilder(URI.create(url)).method(method, content).build();
      HttpResponse<String> response = http.sendAsync(request, BodyHandlers.ofString()).join();
      if (response.statusCode() != 200) {
        throw new AssertionError(url + " " + body + " gave " + response.body());
      }
      return ConsoleRequest.JSON.readTree(response.body()).get("value");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try (http) {
      call("DELETE", session, null);
    } finally {
      driver.destroy();
    }
  }
}

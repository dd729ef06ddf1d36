package org.geoquilt.console;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The page's files and its two libraries, all from the class path. */
final class Assets {
  private static final String PAGE = "/org/geoquilt/console/page/";
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "mjs",
          "text/javascript; charset=utf-8",
          "svg",
          "image/svg+xml");

  /** It admits no dot but the extension's, so no path leads out of that folder. */
  private static final Pattern PATH = Pattern.compile("/([a-z][a-z/-]*\\.(html|css|m?js|svg))");

  private Assets() {}

  static void serve(ConsoleRequest request) throws IOException {
    Matcher path = PATH.matcher(request.path().equals("/") ? "/index.html" : request.path());
    try (InputStream file = request.method().equals("GET") && path.matches() ? open(path) : null) {
      if (file == null) {
        request.refuse(HttpURLConnection.HTTP_NOT_FOUND, "there is no such page");
      } else {
        file.transferTo(request.stream(MEDIA_TYPES.get(path.group(2))));
      }
    }
  }

  private static InputStream open(Matcher path) {
    return Assets.class.getResourceAsStream(PAGE + path.group(1));
  }
}

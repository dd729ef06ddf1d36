package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.geoquilt.client.export.Export;
import org.geoquilt.client.export.ExportFormat;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.source.SourceResolver;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.node.TestCluster;

/** A user's directory and cluster, with a new connection for each command. */
public record Workspace(TestCluster cluster, Path directory) {
  public static final RowCounter SILENT = RowCounter.SILENT;

  record Request(
      String table,
      List<Path> files,
      boolean replace,
      boolean makeValid,
      Path rejects,
      String label,
      InputOptions hints) {
    Request replacing() {
      return new Request(table, files, true, makeValid, rejects, label, hints);
    }

    Request reading(InputOptions others) {
      return new Request(table, files, replace, makeValid, rejects, label, others);
    }

    Request makingValid() {
      return new Request(table, files, replace, true, rejects, label, hints);
    }

    Request rejectingTo(Path file) {
      return new Request(table, files, replace, makeValid, file, label, hints);
    }
  }

  Path write(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  Request request(String table, Path... files) {
    return new Request(
        table,
        List.of(files),
        false,
        false,
        null,
        UUID.randomUUID().toString(),
        new InputOptions(null, null, null, null));
  }

  FileLoad.Loaded load(String table, Path... files) throws IOException, SQLException {
    return (FileLoad.Loaded) run(request(table, files));
  }

  FileLoad.Outcome run(Request request) throws IOException, SQLException {
    return run(request, UnaryOperator.identity());
  }

  FileLoad.Outcome run(Request request, UnaryOperator<Connection> network)
      throws IOException, SQLException {
    try (SourceResolver sources =
            new SourceResolver(Map.of(), InputStream.nullInputStream(), _ -> {});
        Connection connection = cluster.connect()) {
      List<InputFile> files = new ArrayList<>();
      for (Path path : request.files) {
        sources
            .resolve(path.toString(), request.hints.layer())
            .forEach(file -> files.add(new InputFile(file, request.hints)));
      }
      return new FileLoad(
              request.table,
              files,
              Geometries.WGS_84,
              request.replace,
              request.makeValid,
              request.rejects,
              request.label)
          .run(network.apply(connection), SILENT);
    }
  }

  Path export(String sql, String name) throws IOException, SQLException {
    Path file = directory.resolve(name);
    try (Connection connection = cluster.connect()) {
      new Export(sql, ExportFormat.of(file)).toFile(connection, file, SILENT);
    }
    return file;
  }

  /** The lines of a query's result as CSV, without the header. */
  List<String> csv(String sql) throws IOException, SQLException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (Connection connection = cluster.connect()) {
      new Export(sql, ExportFormat.CSV).to(connection, out, SILENT);
    }
    return out.toString(UTF_8).lines().skip(1).toList();
  }
}

package org.geoquilt.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** The rows of a result as text, in a temporary file that is written and then read once. */
final class ResultSpool implements Closeable {
  /** Takes the rows back. */
  interface Sink {
    void row(List<String> texts) throws IOException;
  }

  private static final int NULL = -1;

  private final FileChannel file;
  private final DataOutputStream out;
  private long rows;

  ResultSpool(Path directory) throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile(directory, ".geoquilt", ".rows"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
  }

  void add(List<String> texts) throws IOException {
    for (String text : texts) {
      byte[] bytes = text == null ? new byte[0] : text.getBytes(UTF_8);
      out.writeInt(text == null ? NULL : bytes.length);
      out.write(bytes);
    }
    rows++;
  }

  void replay(int width, Sink sink) throws IOException {
    out.flush();
    DataInputStream in =
        new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
    for (long row = 0; row < rows; row++) {
      List<String> texts = new ArrayList<>(width);
      while (texts.size() < width) {
        int length = in.readInt();
        texts.add(length == NULL ? null : new String(in.readNBytes(length), UTF_8));
      }
      sink.row(texts);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}

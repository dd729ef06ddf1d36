package org.geoquilt.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** The writes and syncs that an action made, as the Flight Recorder saw them. */
public record DiskActivity(List<RecordedEvent> events) {
  private static final String WRITE = "jdk.FileWrite";
  private static final String SYNC = "jdk.FileForce";

  /** Something that uses the disk. */
  public interface Action {
    void run() throws IOException;
  }

  public static DiskActivity during(Action action) throws IOException {
    Path dump = Files.createTempFile("disk", ".jfr");
    try (Recording recording = new Recording()) {
      recording.enable(WRITE).withoutThreshold().with("throttle", "off");
      recording.enable(SYNC).withoutThreshold();
      recording.start();
      action.run();
      recording.dump(dump);
      return new DiskActivity(
          RecordingFile.readAllEvents(dump).stream()
              .sorted(Comparator.comparing(RecordedEvent::getStartTime))
              .toList());
    } finally {
      Files.delete(dump);
    }
  }

  public boolean hasSynced(Path path) {
    return of(path).stream().anyMatch(DiskActivity::isSync);
  }

  public long bytesWrittenAndSynced(Path file) {
    return of(file).reversed().stream()
        .dropWhile(event -> !isSync(event))
        .filter(event -> !isSync(event))
        .mapToLong(event -> event.getLong("bytesWritten"))
        .sum();
  }

  /** Returns the files under a directory that were written, and not synced afterwards. */
  public List<Path> unsyncedUnder(Path directory) {
    return events.stream()
        .map(event -> Path.of(String.valueOf(event.getString("path"))))
        .filter(path -> path.startsWith(directory) && !isSync(of(path).getLast()))
        .toList();
  }

  private List<RecordedEvent> of(Path path) {
    return events.stream()
        .filter(event -> path.toString().equals(event.getString("path")))
        .toList();
  }

  private static boolean isSync(RecordedEvent event) {
    return event.getEventType().getName().equals(SYNC);
  }
}

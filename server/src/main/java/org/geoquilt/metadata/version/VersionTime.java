package org.geoquilt.metadata.version;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.metadata.proto.CatalogProto;

/** A version and a time in microseconds, of which a TimePage stores a list. */
record VersionTime(long version, long micros) {
  Instant instant() {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  static List<VersionTime> listIn(CatalogProto.TimePage page) {
    List<VersionTime> times = new ArrayList<>();
    VersionTime time = new VersionTime(0, 0);
    for (int at = 0; at < page.getVersionsCount(); at++) {
      time = new VersionTime(time.version + page.getVersions(at), time.micros + page.getMicros(at));
      times.add(time);
    }
    return times;
  }

  static CatalogProto.TimePage pageOf(List<VersionTime> times) {
    CatalogProto.TimePage.Builder page = CatalogProto.TimePage.newBuilder();
    VersionTime previous = new VersionTime(0, 0);
    for (VersionTime time : times) {
      page.addVersions(time.version - previous.version).addMicros(time.micros - previous.micros);
      previous = time;
    }
    return page.build();
  }
}

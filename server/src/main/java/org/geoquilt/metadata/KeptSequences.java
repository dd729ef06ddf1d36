package org.geoquilt.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.proto.CatalogProto.KeptSequences.Entry;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * How far the sequences had counted that outlive their columns, by name. Like the {@link Sequences}
 * they are outside all transactions. Only the latest {@value #MOST} are kept.
 */
public final class KeptSequences {
  private static final int MOST = 1000;
  private static final String PATH = CatalogEntries.escapedPath(CatalogEntries.NOTES, "sequences");

  private final CatalogEntries entries;

  KeptSequences(CatalogEntries entries) {
    this.entries = entries;
  }

  /** 0 if none of that name is kept. */
  public long last(String name) {
    return entries.value(PATH, CatalogProto.KeptSequences.parser()).stream()
        .flatMap(all -> all.getEntriesList().stream())
        .filter(entry -> entry.getName().equals(name))
        .mapToLong(Entry::getLast)
        .max()
        .orElse(0);
  }

  /** With 0, it is forgotten. */
  public void keep(String name, long last) {
    CatalogEntries.retryUntil(
        () -> {
          Optional<CatalogEntries.Read<CatalogProto.KeptSequences>> read =
              entries.read(PATH, CatalogProto.KeptSequences.parser());
          List<Entry> kept = new ArrayList<>();
          read.ifPresent(all -> kept.addAll(all.value().getEntriesList()));
          kept.removeIf(entry -> entry.getName().equals(name));
          if (last > 0) {
            kept.add(Entry.newBuilder().setName(name).setLast(last).build());
          }
          List<Entry> latest = kept.subList(Math.max(0, kept.size() - MOST), kept.size());
          byte[] next =
              CatalogEntries.encode(
                  CatalogProto.KeptSequences.newBuilder().addAllEntries(latest).build());
          return entries.apply(
              List.of(
                  read.isPresent()
                      ? new StoreOperation.Replace(PATH, next, read.get().revision())
                      : new StoreOperation.Create(PATH, next, false)));
        });
  }
}

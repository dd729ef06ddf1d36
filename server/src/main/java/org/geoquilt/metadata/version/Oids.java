package org.geoquilt.metadata.version;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Hands out oids, from a counter that only the creation of an object advances. Clients see an oid
 * in 32 bits, which the ids that every commit takes would soon outgrow.
 */
public final class Oids {
  /** The lower numbers are those of types and of system tables. */
  private static final long FIRST_SHOWN = 20_000;

  private static final long SHOWN_COUNT = (1L << 32) - FIRST_SHOWN;

  private static final String PATH = CatalogEntries.escapedPath(CatalogEntries.NOTES, "oids");

  private final CatalogEntries entries;
  private final Supplier<Namespace> latest;

  public Oids(CatalogEntries entries, Supplier<Namespace> latest) {
    this.entries = entries;
    this.latest = latest;
  }

  /** The number by which {@code pg_class} lists an object. As in PostgreSQL, it wraps around. */
  public static long shown(long oid) {
    return FIRST_SHOWN + oid % SHOWN_COUNT;
  }

  /** An oid that no object has had, and that is not shown like that of any present one. */
  public long next() {
    long oid = take();
    while (oid >= SHOWN_COUNT && isShownLikeAnother(oid, latest.get())) {
      oid = take();
    }
    return oid;
  }

  private static boolean isShownLikeAnother(long oid, Namespace namespace) {
    for (long other = oid - SHOWN_COUNT; other >= 0; other -= SHOWN_COUNT) {
      if (namespace.relation(other).isPresent() || namespace.schema(other).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private long take() {
    return CatalogEntries.retry(
        () -> {
          Optional<CatalogEntries.Read<CatalogProto.Scalar>> read =
              entries.read(PATH, CatalogProto.Scalar.parser());
          long oid = read.isPresent() ? read.get().value().getValue() : after(latest.get());
          byte[] advanced = CatalogEntries.encode(CatalogEntries.scalar(oid + 1));
          StoreOperation write =
              read.isPresent()
                  ? new StoreOperation.Replace(PATH, advanced, read.get().revision())
                  : new StoreOperation.Create(PATH, advanced, false);
          return entries.apply(List.of(write)) ? Optional.of(oid) : Optional.empty();
        });
  }

  /** The counter starts here, since an upgraded catalog has objects before it has the counter. */
  static long after(Namespace namespace) {
    return 1
        + Stream.concat(namespace.schemas().stream(), namespace.relations().stream())
            .mapToLong(CatalogObject::oid)
            .max()
            .orElseThrow();
  }
}

package org.geoquilt.metadata.version;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.storage.layer.Change;

/**
 * One bucket of a version's objects, which are divided by a hash of their oids. A commit writes,
 * and a reader reads, only the pages that have changed.
 *
 * @param chunk the chunk that lists the objects, if they are too many to be listed in the root
 */
record CatalogPage(
    int number, List<ChunkedEntry<CatalogObject, Change>> objects, OptionalLong chunk) {
  /** The number of the one page that stands for the list of tables in formats 1 and 2. */
  static final int UNDIVIDED = -1;

  private static final int COUNT = 64;

  static int numberFor(CatalogObject object) {
    return Math.floorMod(Hashing.murmur3_32_fixed().hashLong(object.oid()).asInt(), COUNT);
  }

  static List<CatalogProto.Page> listedIn(CatalogProto.Root root) {
    return root.getTablesCount() == 0
        ? root.getPagesList()
        : List.of(
            CatalogProto.Page.newBuilder()
                .setNumber(UNDIVIDED)
                .addAllTables(root.getTablesList())
                .build());
  }

  /** The page as a root has it. */
  CatalogProto.Page inRoot() {
    return chunk.isEmpty()
        ? listing()
        : CatalogProto.Page.newBuilder().setNumber(number).setChunk(chunk.getAsLong()).build();
  }

  CatalogProto.Page listing() {
    CatalogProto.Page.Builder page = CatalogProto.Page.newBuilder().setNumber(number);
    for (ChunkedEntry<CatalogObject, Change> object : objects) {
      if (object.value() instanceof Table) {
        page.addTables(object.id());
      } else {
        page.addDefinitions(object.id());
      }
    }
    return page.build();
  }

  Stream<Long> chunkIds() {
    return Stream.concat(chunk.stream().boxed(), objects.stream().flatMap(ChunkedEntry::chunkIds));
  }
}

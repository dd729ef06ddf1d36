package org.geoquilt.crs;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.OptionalInt;

/**
 * Finds the SRID of a definition in any of its forms: well-known text, a PROJ string or PROJJSON.
 */
public final class SystemDefinitions {
  private static final int CACHED_CHARACTERS = 1 << 22;

  /** Files and rows mostly share a definition, and finding its code takes a tenth of a second. */
  private static final LoadingCache<String, OptionalInt> IDENTIFIED =
      CacheBuilder.newBuilder()
          .maximumWeight(CACHED_CHARACTERS)
          .<String, OptionalInt>weigher((text, _) -> text.length())
          .build(CacheLoader.from(SystemDefinitions::search));

  private SystemDefinitions() {}

  public static OptionalInt identify(String definition) {
    return IDENTIFIED.getUnchecked(definition);
  }

  private static OptionalInt search(String text) {
    try {
      return switch (text.charAt(0)) {
        case '+' -> CrsTables.sridOfProjString(text);
        case '{' -> ProjJson.identify(text);
        default -> CrsIdentifier.identify(text);
      };
    } catch (NumberFormatException _) {
      return OptionalInt.empty();
    }
  }
}

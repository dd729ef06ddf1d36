package org.geoquilt.metadata;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The fingerprint of a request, kept with its idempotency key: it tells a retry from another load
 * under the same label. It is made of what the client sent, and not of the rows that came of that,
 * which in a retry may well differ.
 *
 * @param tables as the statements that change rows named them
 * @param digest the sum of the hashes of COPY's lines and of the statements that add rows, so their
 *     order does not count. One that changes rows hashes the sum so far. It is stored, and its
 *     hashes must never change
 * @param script absent only from the loads of earlier releases. Where both loads have one, it
 *     decides in place of the digest, which leaves definitions and TRUNCATE out
 */
public record LoadSignature(
    String user, Set<String> tables, long digest, Optional<LoadScript> script) {
  /** Enough to tell a person which load it was. */
  private static final int STORED_TABLES = 3;

  public LoadSignature {
    tables = ImmutableSortedSet.copyOf(tables);
  }

  /** Of a load that has done nothing yet. */
  public static LoadSignature of(String user) {
    return new LoadSignature(user, Set.of(), 0, Optional.of(LoadScript.EMPTY));
  }

  public LoadSignature plusTables(Collection<String> more) {
    return new LoadSignature(
        user,
        Sets.union(tables, ImmutableSortedSet.copyOf(more)),
        digest,
        script.map(own -> own.naming(more)));
  }

  public LoadSignature scripted(UnaryOperator<LoadScript> addition) {
    return new LoadSignature(user, tables, digest, script.map(addition));
  }

  /** With a statement, given as its words and the text of its parameters, which may be null. */
  public LoadSignature plusStatement(List<String> words) {
    return new LoadSignature(user, tables, digest + hashOf(words), script);
  }

  /** The same for a statement whose effect depends on those before it. */
  public LoadSignature thenStatement(List<String> words) {
    return new LoadSignature(user, tables, hashOf(List.of(Long.toString(digest))), script)
        .plusStatement(words);
  }

  /**
   * With a sum of the hashes of COPY's lines, and the words that say where and how the lines are
   * read.
   */
  public LoadSignature plusLines(List<String> words, long sum) {
    return new LoadSignature(user, tables, digest + (hashOf(words) | 1) * sum, script);
  }

  static long hashOf(List<String> words) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (String word : words) {
      hasher.putInt(word == null ? -1 : word.length()).putUnencodedChars(Strings.nullToEmpty(word));
    }
    return hasher.hash().asLong();
  }

  /**
   * As the catalog keeps it for thousands of loads, and so of a bounded size. The script's hashes
   * cover the tables' names, and a retry brings them along.
   */
  LoadSignature abridged() {
    return script
        .map(
            own ->
                new LoadSignature(
                    user,
                    tables.stream().limit(STORED_TABLES).collect(Collectors.toSet()),
                    digest,
                    Optional.of(
                        new LoadScript(
                            own.creations(), own.statements(), Set.of(), own.failures()))))
        .orElse(this);
  }

  /** Whether its statements are known to be all those of an earlier load. */
  public boolean hasScriptOf(LoadSignature earlier) {
    return script.flatMap(own -> earlier.script.filter(own::repeats)).isPresent();
  }

  /** Whether its user and its statements are known to be those of an earlier load. */
  public boolean repeats(LoadSignature earlier) {
    return user.equals(earlier.user) && hasScriptOf(earlier);
  }

  /** How an earlier load differs, in words that follow "it was committed". */
  Optional<String> differenceOf(LoadSignature earlier) {
    if (!user.equals(earlier.user)) {
      return Optional.of("by the user \"" + earlier.user + "\"");
    } else if (hasScriptOf(earlier)) {
      return Optional.empty();
    } else if (!tables.equals(earlier.tables)
        && !(earlier.script.isPresent() && abridged().tables.equals(earlier.tables))) {
      return Optional.of("for other tables (" + String.join(", ", earlier.tables) + ")");
    }
    return earlier.script.isEmpty() && digest == earlier.digest
        ? Optional.empty()
        : Optional.of("with other rows or statements");
  }
}

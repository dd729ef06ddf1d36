package org.geoquilt.expression.function.text.regex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegexTest {
  @Test
  void theFirstQuantifierDecidesForTheWholeMatch() {
    assertThat(matches("abc123", "^(.*?)(\\d+)", "")).isEqualTo("[abc, 1]");
    assertThat(matches("xaaybby", "x.*a.*?y", "")).isEqualTo("[xaaybby]");
  }

  @Test
  void eachGroupInTurnTakesTheLongestThatItCan() {
    assertThat(matches("abcd", "(a|ab)(c|bcd)(d*)", "")).isEqualTo("[ab, c, d]");
    assertThat(matches("ab", "(?:(a)|(b))*$", "")).isEqualTo("[null, b][null, null]");
    assertThat(matches("axya", "^(?:z|a*?(a*..){0,3}?)*", "")).isEqualTo("[ya]");
  }

  @Test
  void wordsHaveLettersOfEveryScriptAndTwoDifferentEnds() {
    assertThat(matches("São Tomé", "\\y\\w", "")).isEqualTo("[S][T]");
    assertThat(matches("ab cd", ".\\M", "")).isEqualTo("[b][d]");
    assertThat(matches("ab cd", "\\m.", "")).isEqualTo("[a][c]");
  }

  @Test
  void whatNeedsBacktrackingOrTooManyStatesIsRefused() {
    assertThatThrownBy(() -> matches("", "(a)\\1", "")).hasMessageContaining("not supported");
    assertThatThrownBy(() -> matches("", "a(?=b)", "")).hasMessageContaining("not supported");
    assertThatThrownBy(() -> matches("", "((a{255}){255}){255}", ""))
        .hasMessageContaining("too complex");
    String deep = "(".repeat(90) + "a" + ")".repeat(90) + "{0,200}){0,200}";
    assertThatThrownBy(() -> matches("", "(" + deep, "")).hasMessageContaining("too complex");
    assertThatThrownBy(() -> matches("", "(".repeat(5000), "")).hasMessageContaining("too complex");
  }

  @Test
  void workGrowsInProportionToTheText() {
    for (String pattern : new String[] {"(a|a*b)*", "(a*)*b", "(a+?)*(a*a*)$"}) {
      assertThat(work(pattern, 400_000)).isBetween(1L, 5 * work(pattern, 100_000));
    }
  }

  private static long work(String pattern, int length) {
    Regex regex = new Regex(pattern, "").in("a".repeat(length));
    if (regex.find()) {
      assertThat(regex.group(1)).isNotNull();
    }
    return regex.work();
  }

  /** As regexp_matches with the flag g. */
  static String matches(String text, String pattern, String flags) {
    Regex regex = new Regex(pattern, flags).in(text);
    StringBuilder matches = new StringBuilder();
    while (regex.find()) {
      int groups = regex.groupCount();
      matches.append(
          IntStream.rangeClosed(Math.min(1, groups), groups).mapToObj(regex::group).toList());
    }
    return matches.toString();
  }
}

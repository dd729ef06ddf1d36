package org.geoquilt.bench.questions;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * Something that an analyst asks of Atlas's tables, at any scale.
 *
 * @param script statements that each end with a semicolon and a line break; one is a SELECT
 */
public record Question(String name, String script) {
  List<String> statements() {
    String withoutComments = script.replaceAll("(?m)^--.*\n", "");
    return Splitter.on(";\n").trimResults().omitEmptyStrings().splitToList(withoutComments);
  }
}

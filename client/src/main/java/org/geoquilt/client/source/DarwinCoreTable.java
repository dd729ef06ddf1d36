package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * What the {@code meta.xml} of a Darwin Core archive, such as a GBIF download, says about its core
 * table.
 *
 * @param quote null if fields are never quoted
 * @param terms the meaning of each column by its position, whatever the header calls it
 * @param constants the terms that have one value for all rows, and no column in the file
 */
public record DarwinCoreTable(
    String location,
    Charset encoding,
    char separator,
    Character quote,
    Map<Integer, String> terms,
    Map<String, String> constants) {

  private static final Pattern CORE_TAG = Pattern.compile("<(\\w+:)?core[\\s>]");

  /** Returns nothing if the file describes something other than a Darwin Core archive. */
  static Optional<DarwinCoreTable> coreOf(SourceFile descriptor) throws IOException {
    if (!CORE_TAG
        .matcher(descriptor.bytes().asCharSource(ISO_8859_1).read().replace("\0", ""))
        .find()) {
      return Optional.empty();
    }
    try (InputStream in = descriptor.bytes().openStream()) {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      DocumentBuilder parser = factory.newDocumentBuilder();
      parser.setErrorHandler(new DefaultHandler());
      return elements(parser.parse(in).getDocumentElement(), "core").stream()
          .findFirst()
          .map(DarwinCoreTable::of);
    } catch (ParserConfigurationException | SAXException | IllegalArgumentException e) {
      throw new IllegalArgumentException(descriptor.name() + ": " + e.getMessage(), e);
    }
  }

  private static DarwinCoreTable of(Element core) {
    List<Element> locations = elements(core, "location");
    checkArgument(
        locations.size() == 1 && core.getAttribute("ignoreHeaderLines").equals("1"),
        "the core table is not one file with a header; add a header, and load that file alone");
    Map<String, String> constants = new LinkedHashMap<>();
    Map<Integer, String> terms = new HashMap<>();
    for (Element field : elements(core, "field")) {
      String term = field.getAttribute("term").replaceFirst(".*[/#]", "");
      if (field.hasAttribute("index")) {
        terms.put(Integer.valueOf(field.getAttribute("index").strip()), term);
      }
      if (!field.getAttribute("default").isEmpty()) {
        checkArgument(
            !field.hasAttribute("index"),
            "it gives a default for the empty values of %s; load the table's file alone to make them NULL",
            term);
        constants.put(term, field.getAttribute("default"));
      }
    }
    String separator = attribute(core, "fieldsTerminatedBy", ",").replace("\\t", "\t");
    checkArgument(separator.length() == 1, "its separator is not one character");
    String quote = attribute(core, "fieldsEnclosedBy", "\"");
    return new DarwinCoreTable(
        locations.getFirst().getTextContent().strip(),
        Charset.forName(attribute(core, "encoding", "UTF-8")),
        separator.charAt(0),
        quote.isEmpty() ? null : quote.charAt(0),
        terms,
        constants);
  }

  private static String attribute(Element element, String name, String otherwise) {
    return element.hasAttribute(name) ? element.getAttribute(name) : otherwise;
  }

  private static List<Element> elements(Element parent, String name) {
    NodeList all = parent.getElementsByTagNameNS("*", name);
    return IntStream.range(0, all.getLength()).mapToObj(at -> (Element) all.item(at)).toList();
  }
}

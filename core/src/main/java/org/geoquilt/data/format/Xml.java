package org.geoquilt.data.format;

import java.io.IOException;
import java.io.StringReader;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Checks that text is well-formed XML. No DTD or entity is ever fetched. */
public final class Xml {
  private static final Pattern DECLARATION = Pattern.compile("^<\\?xml\\s[^>]*+>");

  private Xml() {}

  /** Returns the text if it is a document, or may stand inside an element. */
  public static String checkedContent(String text) {
    if (!isDocument(text)
        && !isDocument("<a>" + DECLARATION.matcher(text).replaceFirst("") + "</a>")) {
      throw new SqlException(SqlState.INVALID_XML_CONTENT, "invalid XML content");
    }
    return text;
  }

  public static String checkedDocument(String text) {
    if (!isDocument(text)) {
      throw new SqlException(SqlState.INVALID_XML_DOCUMENT, "invalid XML document");
    }
    return text;
  }

  private static boolean isDocument(String text) {
    SAXParserFactory parsers = SAXParserFactory.newDefaultInstance();
    try {
      parsers.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      parsers.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
      parsers.setFeature("http://xml.org/sax/features/external-general-entities", false);
      parsers.setFeature("http://xml.org/sax/features/external-parameter-entities", false);
      parsers.newSAXParser().parse(new InputSource(new StringReader(text)), new DefaultHandler());
      return true;
    } catch (SAXException | IOException _) {
      return false;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException(e);
    }
  }
}

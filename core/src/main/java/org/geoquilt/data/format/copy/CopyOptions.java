package org.geoquilt.data.format.copy;

import java.nio.charset.Charset;
import java.util.List;

/**
 * How COPY writes or reads rows, with the defaults of its format filled in.
 *
 * @param nullText what stands for NULL
 * @param forceQuote columns that are always quoted; "*" means all
 * @param forceNotNull columns in which the unquoted null text is a value
 * @param forceNull columns in which the quoted null text is NULL too
 */
public record CopyOptions(
    Format format,
    boolean header,
    char delimiter,
    String nullText,
    char quote,
    char escape,
    List<String> forceQuote,
    List<String> forceNotNull,
    List<String> forceNull,
    Charset encoding) {
  /** The three formats of PostgreSQL, and our own. */
  public enum Format {
    TEXT,
    CSV,
    BINARY,
    /** As TEXT, but each value is written exactly, and read as it was stored. */
    BACKUP,
    /** Blocks of columns, as {@code ColumnBlock} describes them. */
    COLUMNS,
    /** As COLUMNS, but each value is read as it was stored. */
    BACKUP_COLUMNS
  }

  public boolean isColumns() {
    return format == Format.COLUMNS || format == Format.BACKUP_COLUMNS;
  }

  public boolean isBackup() {
    return format == Format.BACKUP || format == Format.BACKUP_COLUMNS;
  }

  public boolean isBinary() {
    return format == Format.BINARY || isColumns();
  }
}

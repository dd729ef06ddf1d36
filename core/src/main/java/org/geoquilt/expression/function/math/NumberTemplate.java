package org.geoquilt.expression.function.math;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Casts;

/** The templates of {@code to_char} for numbers: digits, group separators and a decimal point. */
public final class NumberTemplate {
  private static final Pattern TEMPLATE =
      Pattern.compile(
          "(?i)(?<fill>FM)?(?<whole>[90][90,G]*)(?:[.D](?<fraction>[90]+))?(?<suffix>%?)");

  private NumberTemplate() {}

  public static String print(Type type, Number value, String template) {
    Matcher parts = TEMPLATE.matcher(template);
    if (!parts.matches()) {
      throw SqlException.unsupported("the number template \"" + template + "\"");
    }
    boolean compact = parts.group("fill") != null;
    String wholeTemplate = parts.group("whole").replaceAll("[Gg]", ",");
    String fractionTemplate = Objects.requireNonNullElse(parts.group("fraction"), "");
    String point = fractionTemplate.isEmpty() ? "" : ".";
    BigDecimal rounded = round(type, value, fractionTemplate.length());
    int requiredDecimals = fractionTemplate.lastIndexOf('0') + 1;
    fractionTemplate = fractionTemplate.substring(0, rounded.scale());
    String[] digits = (rounded.abs().toPlainString() + ".").split("\\.", -1);
    boolean negative =
        value instanceof Double binary ? binary.compareTo(0.0) < 0 : rounded.signum() < 0;
    String sign = negative ? "-" : "";
    String number;
    if (digits[0].length() > wholeTemplate.replace(",", "").length()) {
      number = (wholeTemplate + point + fractionTemplate).replaceAll("[90]", "#");
    } else {
      String fraction = compact ? withoutOptionalZeros(digits[1], requiredDecimals) : digits[1];
      boolean bareFraction = digits[0].equals("0") && !fraction.isEmpty();
      number =
          whole(bareFraction ? "" : digits[0], wholeTemplate)
              + (digits[1].isEmpty() ? "" : point)
              + fraction;
    }
    int wholeWidth = sign.length() + (number + ".").indexOf('.');
    return " ".repeat(compact ? 0 : 1 + wholeTemplate.length() - wholeWidth)
        + sign
        + number
        + parts.group("suffix");
  }

  /** A float gets no more decimals than its type has significant digits left for. */
  private static BigDecimal round(Type type, Number value, int scale) {
    if (!(value instanceof Double binary)) {
      return new BigDecimal(value.toString()).setScale(scale, RoundingMode.HALF_UP);
    }
    if (!Double.isFinite(binary)) {
      throw SqlException.unsupported("to_char of NaN or infinity");
    }
    int significant = (type == Type.REAL ? Casts.REAL_DIGITS : Casts.DOUBLE_DIGITS).getPrecision();
    int left = significant - new BigDecimal(Math.rint(binary)).precision();
    return new BigDecimal(binary).setScale(Math.clamp(left, 0, scale), RoundingMode.HALF_EVEN);
  }

  private static String withoutOptionalZeros(String fraction, int required) {
    int end = fraction.length();
    while (end > required && fraction.charAt(end - 1) == '0') {
      end--;
    }
    return fraction.substring(0, end);
  }

  /** Fills the template from the right, until the digits and its leftmost 0 are both used up. */
  private static String whole(String digits, String template) {
    int padFrom = template.contains("0") ? template.indexOf('0') : template.length();
    StringBuilder reversed = new StringBuilder();
    int remaining = digits.length();
    for (int at = template.length() - 1; remaining > 0 || at >= padFrom; at--) {
      if (template.charAt(at) == ',') {
        reversed.append(',');
      } else {
        reversed.append(remaining > 0 ? digits.charAt(--remaining) : '0');
      }
    }
    return reversed.reverse().toString();
  }
}

package org.geoquilt.data.type;

/** The order of the fields in a date such as {@code 01/02/03}, as {@code DateStyle} gives it. */
public enum DateOrder {
  MDY,
  DMY,
  YMD
}

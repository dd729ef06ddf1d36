package org.geoquilt.data.raster;

/** The bytes of one raster, on the heap or in a segment's pages, of which any range can be read. */
public interface RasterBytes {
  int size();

  /** Copies so many bytes to this place in an array. */
  void read(int from, byte[] into, int at, int length);

  static RasterBytes of(byte[] bytes) {
    return new RasterBytes() {
      @Override
      public int size() {
        return bytes.length;
      }

      @Override
      public void read(int from, byte[] into, int at, int length) {
        System.arraycopy(bytes, from, into, at, length);
      }

      @Override
      public byte[] whole() {
        return bytes;
      }
    };
  }

  /** Returns all the bytes, which the caller must not change. */
  default byte[] whole() {
    byte[] bytes = new byte[size()];
    read(0, bytes, 0, bytes.length);
    return bytes;
  }
}

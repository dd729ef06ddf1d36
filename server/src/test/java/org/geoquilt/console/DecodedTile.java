package org.geoquilt.console;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A vector tile's one layer, as Protocol Buffers' own parser reads it. */
record DecodedTile(String name, List<Feature> features) {
  record Feature(long kind, List<Integer> strokes, Map<String, String> properties) {}

  static DecodedTile of(byte[] bytes) throws IOException {
    UnknownFieldSet layer =
        UnknownFieldSet.parseFrom(all(UnknownFieldSet.parseFrom(bytes), 3).getFirst());
    List<Feature> features = new ArrayList<>();
    for (ByteString encoded : all(layer, 2)) {
      UnknownFieldSet feature = UnknownFieldSet.parseFrom(encoded);
      List<Integer> tags = numbers(ByteString.copyFrom(all(feature, 2)));
      Map<String, String> properties = new HashMap<>();
      for (int at = 0; at < tags.size(); at += 2) {
        UnknownFieldSet value = UnknownFieldSet.parseFrom(all(layer, 4).get(tags.get(at + 1)));
        properties.put(
            all(layer, 3).get(tags.get(at)).toStringUtf8(),
            all(value, 1).getFirst().toStringUtf8());
      }
      long kind = feature.getField(3).getVarintList().getFirst();
      features.add(new Feature(kind, numbers(all(feature, 4).getFirst()), properties));
    }
    return new DecodedTile(all(layer, 1).getFirst().toStringUtf8(), features);
  }

  private static List<ByteString> all(UnknownFieldSet message, int field) {
    return message.getField(field).getLengthDelimitedList();
  }

  private static List<Integer> numbers(ByteString packed) throws IOException {
    List<Integer> numbers = new ArrayList<>();
    for (CodedInputStream input = packed.newCodedInput(); !input.isAtEnd(); ) {
      numbers.add(input.readUInt32());
    }
    return numbers;
  }
}

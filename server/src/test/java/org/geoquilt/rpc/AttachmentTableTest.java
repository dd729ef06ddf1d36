package org.geoquilt.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Random;
import org.geoquilt.rpc.HasAttachments.Attachment;
import org.junit.jupiter.api.Test;

class AttachmentTableTest {
  private final AttachmentTable sender = new AttachmentTable();
  private final AttachmentTable receiver = new AttachmentTable();
  private final Random random = new Random(1);

  /** Returns how many bytes it took. */
  private int assertCrosses(int name, byte[] block) {
    ByteBuf wire = Unpooled.buffer();
    sender.write(new Attachment(name, block), wire);
    assertThat(Arrays.mismatch(receiver.read(wire), block)).isEqualTo(-1);
    assertThat(wire.isReadable()).isFalse();
    return wire.writerIndex();
  }

  @Test
  void testRepeatedBlockCostsOnlyItsChanges() {
    byte[] plan = new byte[3000];
    random.nextBytes(plan);
    byte[] otherConstant = plan.clone();
    otherConstant[700]++;
    assertThat(assertCrosses(1, plan)).isEqualTo(3010);
    assertThat(assertCrosses(1, plan.clone())).isEqualTo(10);
    assertThat(assertCrosses(1, otherConstant)).isEqualTo(30);
  }

  @Test
  void testLaterVersionLeavesAnEarlierOneAlone() {
    ByteBuf wire = Unpooled.buffer();
    sender.write(new Attachment(1, new byte[] {1, 2}), wire);
    byte[] first = receiver.read(wire);
    assertCrosses(1, new byte[] {1, 3});
    assertThat(first).containsExactly(1, 2);
  }

  @Test
  void testRandomEditsCrossIntactThroughEvictions() {
    byte[][] blocks = new byte[40][0];
    for (int round = 0; round < 20_000; round++) {
      int name = random.nextInt(blocks.length);
      int length =
          random.nextInt(4) > 0 ? blocks[name].length : random.nextInt(3 << random.nextInt(14));
      byte[] block = Arrays.copyOf(blocks[name], length);
      for (int edits = random.nextInt(1 << random.nextInt(9)); edits > 0 && length > 0; edits--) {
        block[random.nextInt(length)] = (byte) random.nextInt(3);
      }
      blocks[name] = block;
      assertThat(assertCrosses(name, block)).isLessThanOrEqualTo(length + 10);
    }
  }
}

package org.geoquilt.node;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Ports for nodes that must come back on the same one: above clusters', below the kernel's own.
 *
 * <p>A port looks free before its node starts and while it is down. So ports come in blocks, and a
 * process reserves a block against all others by binding the UDP port of its first number.
 */
public final class FreePorts implements AutoCloseable {
  private static final int FIRST = 16_384;
  private static final int END = 32_000;
  private static final int BLOCK_SIZE = 64;
  private static final int BLOCKS = (END - FIRST) / BLOCK_SIZE;

  /** Older blocks belong to tests that have long ended, and are given back. */
  private static final int MAX_RESERVED_BLOCKS = 16;

  private static final FreePorts OF_THIS_PROCESS =
      new FreePorts(ThreadLocalRandom.current().nextInt(BLOCKS));

  private final Deque<DatagramSocket> reservations = new ArrayDeque<>();
  private int block;
  private int next;
  private int end;

  FreePorts(int previousBlock) {
    block = previousBlock;
  }

  /** The first of so many free ports in a row. */
  public static int take(int count) {
    return OF_THIS_PROCESS.reserve(count);
  }

  synchronized int reserve(int count) {
    checkArgument(count <= BLOCK_SIZE, "%s ports do not fit in a block", count);
    for (int tried = 0; tried < END - FIRST; tried += count) {
      if (next + count > end) {
        reserveNextBlock();
      }
      int first = next;
      next += count;
      if (IntStream.range(first, next).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
    throw new IllegalStateException("no " + count + " free ports in a row");
  }

  private void reserveNextBlock() {
    if (reservations.size() == MAX_RESERVED_BLOCKS) {
      reservations.remove().close();
    }
    for (int tried = 0; tried < BLOCKS; tried++) {
      block = (block + 1) % BLOCKS;
      if (tryReserve(FIRST + block * BLOCK_SIZE)) {
        return;
      }
    }
    throw new IllegalStateException("other processes have reserved all ports");
  }

  private boolean tryReserve(int first) {
    try {
      reservations.add(new DatagramSocket(onLoopback(first)));
    } catch (IOException e) {
      return false;
    }
    next = first;
    end = first + BLOCK_SIZE;
    return true;
  }

  @Override
  public synchronized void close() {
    reservations.forEach(DatagramSocket::close);
  }

  public static InetSocketAddress onLoopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}

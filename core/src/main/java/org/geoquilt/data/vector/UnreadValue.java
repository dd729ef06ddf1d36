package org.geoquilt.data.vector;

import java.util.function.Consumer;
import org.geoquilt.data.type.Type;

/**
 * Stands for a stored value that may not fit in this node's heap. No operator understands it. It
 * can only be encoded, which copies its stored bytes piece by piece, and its receiver gets the
 * value itself.
 *
 * @param pieces gives all of its {@code length} bytes to a consumer, in order
 */
public record UnreadValue(Type type, long length, Consumer<Consumer<byte[]>> pieces) {}

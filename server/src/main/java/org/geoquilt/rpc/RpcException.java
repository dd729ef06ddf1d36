package org.geoquilt.rpc;

/**
 * A call did not complete: the peer is unknown, down, cut off or too slow, or one side cancelled.
 * Its handler may or may not have run.
 */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String peer;

  public RpcException(String peer, String reason, Throwable cause) {
    super("the call with " + peer + " failed: " + reason, cause);
    this.peer = peer;
  }

  /** For the end of every call that went well, so it has no stack trace and may be shared. */
  RpcException(String peer, String reason) {
    super("the call with " + peer + " failed: " + reason, null, false, false);
    this.peer = peer;
  }

  public String peer() {
    return peer;
  }
}

package squall.worker.process.inputs;

import java.util.concurrent.atomic.AtomicLong;

/** Shares --cache-size: setups and inputs may each have what the other leaves. For any thread. */
public final class CacheSpace {
  final AtomicLong inputBytes = new AtomicLong();
  volatile long setupBytes;

  private final long bytes;

  public CacheSpace(long bytes) {
    this.bytes = bytes;
  }

  long forSetups() {
    return bytes - inputBytes.get();
  }

  long forInputs() {
    return Math.max(0, bytes - setupBytes);
  }
}

package squall.platform.real;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Loop;

/**
 * Has the kernel provide the heap's pages just before the collector needs them. G1 fills its old
 * generation from the bottom up, and does so while all other threads are stopped. On a virtual
 * machine the first touch of a page can cost more than the copying. The JVM's own option would
 * touch the whole heap at the start, however idle the server. See journal/short-pauses.md.
 */
final class HeapPages {
  /** More than a few pauses promote. A server that holds less than half of this touches nothing. */
  static final long AHEAD_BYTES = 128 << 20;

  /** Any thread that maps memory waits for a step. */
  private static final long STEP_BYTES = 2 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);
  private static final int REVIEW_MS = 250;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final Pattern BOUNDS = Pattern.compile("\\[0x(\\p{XDigit}+), 0x");

  private final Loop loop;
  private final LongSupplier address;
  private final LongSupplier oldBytes;
  private final LongSupplier heapBytes;
  private long start;
  private long touchedBytes;

  HeapPages(Loop loop, LongSupplier address, LongSupplier oldBytes, LongSupplier heapBytes) {
    this.loop = loop;
    this.address = address;
    this.oldBytes = oldBytes;
    this.heapBytes = heapBytes;
    loop.execute(this::review);
  }

  /** Does nothing on other systems than Linux, or with another collector. */
  static void provideOn(Loop loop) {
    if (System.getProperty("os.name").equals("Linux")) {
      for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
        if (pool.getName().equals("G1 Old Gen")) {
          new HeapPages(
              loop,
              HeapPages::heapAddress,
              () -> pool.getUsage().getUsed(),
              Runtime.getRuntime()::totalMemory);
        }
      }
    }
  }

  private void review() {
    long old = oldBytes.getAsLong();
    if (old >= AHEAD_BYTES / 2) {
      if (start == 0) {
        try {
          start = address.getAsLong();
        } catch (IllegalStateException e) {
          LOG.warn("The garbage collector's pauses may be longer than usual", e);
          return;
        }
      }
      long wanted = Math.min(old + AHEAD_BYTES, heapBytes.getAsLong());
      for (; touchedBytes + STEP_BYTES <= wanted; touchedBytes += STEP_BYTES) {
        // It changes no byte. A kernel before 5.14 refuses, and leaves the work to the collector.
        var signature = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        LibC.call("madvise", signature, start + touchedBytes, STEP_BYTES, MADV_POPULATE_WRITE);
      }
    }
    loop.schedule(REVIEW_MS, this::review);
  }

  static long heapAddress() {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      Object info =
          ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
      Matcher bounds = BOUNDS.matcher(info.toString());
      if (!bounds.find()) {
        throw new IllegalStateException("The JVM does not say where its heap is: " + info);
      }
      return Long.parseUnsignedLong(bounds.group(1), 16);
    } catch (JMException e) {
      throw new IllegalStateException("The JVM cannot describe its heap", e);
    }
  }
}

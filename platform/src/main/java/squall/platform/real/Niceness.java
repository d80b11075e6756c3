package squall.platform.real;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Lets a thread give way to the others, which Java's own priorities do not do on Linux. */
final class Niceness {
  private static final int STEPS = 8;

  private Niceness() {}

  @SuppressWarnings("restricted")
  static void lowerThisThread() {
    // Elsewhere the call would lower the whole process.
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    var nice = linker.defaultLookup().findOrThrow("nice");
    try {
      linker.downcallHandle(nice, FunctionDescriptor.of(JAVA_INT, JAVA_INT)).invoke(STEPS);
    } catch (Throwable e) {
      throw new IllegalStateException("a thread's priority could not be lowered", e);
    }
  }
}

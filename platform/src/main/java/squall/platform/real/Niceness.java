package squall.platform.real;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;

/** Lets a thread give way to the others, which Java's own priorities do not do on Linux. */
final class Niceness {
  private static final int STEPS = 8;

  private Niceness() {}

  static void lowerThisThread() {
    // Elsewhere the call would lower the whole process.
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    LibC.call("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT), STEPS);
  }
}

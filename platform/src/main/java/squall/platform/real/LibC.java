package squall.platform.real;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Calls the C library, for what Java has no means of its own. */
final class LibC {
  private LibC() {}

  @SuppressWarnings("restricted")
  static Object call(String name, FunctionDescriptor signature, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      return linker
          .downcallHandle(linker.defaultLookup().findOrThrow(name), signature)
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("the C library's " + name + " could not be called", e);
    }
  }
}

package squall.worker.linux;

import java.io.IOException;
import java.nio.file.Path;

/** Something that a process gives up before its command starts. */
public abstract sealed class Restriction permits Account, Namespaces, SameNamespaces {
  /** Standard error is set last, so until then its number can carry a descriptor of ours. */
  static final int LENT = 2;

  /** Adds the steps that need a descriptor of ours, before the process closes those. */
  void lendTo(ChildSteps steps) throws IOException {}

  /** Where the worker finds what the process sees at this path. */
  Path onMachine(Path path) throws IOException {
    return path;
  }

  abstract void addTo(ChildSteps steps) throws IOException;
}

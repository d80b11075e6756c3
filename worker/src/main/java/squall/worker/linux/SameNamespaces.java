package squall.worker.linux;

import static squall.worker.linux.ChildSteps.FIRST_FREE;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Puts a process into the namespaces of one that {@link Namespaces} confined. It then sees just
 * what that one sees, and may trace it, which a process in namespaces of its own could not.
 */
final class SameNamespaces extends Restriction {
  private final Namespaces theirs;
  private final ProcessFolder process;

  SameNamespaces(Namespaces theirs, ProcessFolder process) {
    this.theirs = theirs;
    this.process = process;
  }

  @Override
  void lendTo(ChildSteps steps) throws IOException {
    Descriptor folder = process.open();
    steps.releaseLater(folder::close);
    steps.add(SystemCall.DUP3, folder.number(), LENT);
  }

  @Override
  Path onMachine(Path path) throws IOException {
    return theirs.onMachine(path);
  }

  /** Root gives up its right to enter a mount namespace with the other one. Others gain it so. */
  @Override
  void addTo(ChildSteps steps) throws IOException {
    boolean isRoot = Self.userId() == 0;
    if (isRoot) {
      enter(steps, "ns/mnt", Namespaces.CLONE_NEWNS);
    }
    if (theirs.has(Namespaces.Extra.USER_NAMESPACE)) {
      enter(steps, "ns/user", Namespaces.CLONE_NEWUSER);
    }
    if (!isRoot) {
      enter(steps, "ns/mnt", Namespaces.CLONE_NEWNS);
    }
  }

  private static void enter(ChildSteps steps, String namespace, int kind) throws IOException {
    steps.add(SystemCall.OPENAT, LENT, steps.text(namespace));
    steps.add(SystemCall.SETNS, FIRST_FREE, kind);
    steps.add(SystemCall.CLOSE, FIRST_FREE);
  }
}

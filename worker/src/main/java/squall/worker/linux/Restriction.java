package squall.worker.linux;

import java.io.IOException;

/** Something that a process gives up before its command starts. */
public abstract sealed class Restriction permits Account, Namespaces {
  abstract void addTo(ChildSteps steps) throws IOException;
}

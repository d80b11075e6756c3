package squall.api;

import java.util.List;

/** How a setup script is run. See journal/bugs/setup-recipe-took-half-an-archive.md. */
public final class SetupScripts {
  /** An sh without pipefail is an older dash. Bash stands in for it, with an echo like dash's. */
  private static final String WITH_PIPEFAIL =
      "(set -o pipefail) 2>/dev/null && exec /bin/sh -e -o pipefail -c \"$0\";"
          + " exec /bin/bash -O xpg_echo -O inherit_errexit -e -o pipefail -c \"$0\"";

  private static final String LENIENT =
      WITH_PIPEFAIL.replace(" -e ", " ").replace(" -O inherit_errexit", "");

  private SetupScripts() {}

  /** For a job that 0.4.0 accepted, and that cannot be edited: only its last command counts. */
  public static List<String> lenientCommand(JobSpec spec) {
    return List.of("/bin/sh", "-c", LENIENT, spec.getSetupScript());
  }

  /** It stops at a command that fails, even in a pipe, so that half a build is never cached. */
  public static List<String> command(JobSpec spec) {
    return List.of("/bin/sh", "-c", WITH_PIPEFAIL, spec.getSetupScript());
  }
}

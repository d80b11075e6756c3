package squall.cli;

/** The exit codes that scripts rely on. */
public final class ExitCode {
  public static final int OK = 0;

  /** A job failed or was cancelled, an export lacks its result, or a promise broke. */
  public static final int FAILED = 1;

  /** Bad usage or input, or no such ID. */
  public static final int USAGE = 2;

  /** The cluster could not be reached, or refused; or the ID of new jobs could not be printed. */
  public static final int UNAVAILABLE = 3;

  /** The time given with --timeout passed. */
  public static final int TIMEOUT = 4;

  /** A bug in Squall. Kept apart from the others, so that no gate takes it for a verdict. */
  public static final int BUG = 70;

  /** The reader of the output went away; what a shell reports for SIGPIPE. */
  public static final int BROKEN_PIPE = 141;

  private ExitCode() {}
}

package squall.worker.process.saves;

import java.util.Optional;
import squall.api.Cause;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.worker.process.Decision;

/** What a job's output says when a save did not count, and how to mend that. */
public final class SaveNotes {
  static final String BESIDE_TERM =
      "a checkpoint was dropped, as the worker was told to stop before it was a second old.";

  static final String PAST_ANSWER =
      "a checkpoint was dropped, as it may have come after the job's answer to its checkpoint"
          + " signal. Save once and exit, or give a --save-time.";
  static final String STILL_OPEN =
      "a checkpoint was dropped, as a process still had it open for writing. Close it before"
          + " the rename, and let no child inherit it.";

  private static final String MOUNT = "Mount \"${SQUALL_JOB_DIR%/*}\" there, at the same path";

  static final String IN_CONTAINER =
      "the job's SQUALL_CHECKPOINT lies in a container's own files, from which neither a save nor"
          + " SQUALL_RESULT can reach the worker. "
          + MOUNT
          + ".";

  static final String AFRESH_FOR_EVER =
      "it would start from nothing yet again, as its saves stay in its container. " + MOUNT;

  private static final String IN_PLACE =
      "the checkpoint was written in place, or copied there from another mount, and only a rename"
          + " is a save. Write \"$SQUALL_CHECKPOINT.new\", close it, and rename it onto"
          + " \"$SQUALL_CHECKPOINT\".";

  private static final String TOO_LARGE =
      "its checkpoint is too large: the limit is %d MiB, or %d GiB after 'squall store set'."
          .formatted(Limits.CHECKPOINT_BYTES >> 20, Limits.STORED_CHECKPOINT_BYTES >> 30);

  private static final String UNDECLARED =
      "a checkpoint was dropped, as the job was already being killed. To save when a machine"
          + " leaves, submit with --checkpoint-signal TERM, or better handle USR1 and name that.";

  private SaveNotes() {}

  /** The last word on an attempt's saves, if one is needed. */
  static Optional<String> about(Decision.Breach breach, Cause unsaved, JobSpec spec) {
    return switch (breach) {
      case IN_PLACE -> Optional.of(IN_PLACE);
      case TOO_LARGE -> Optional.of(TOO_LARGE);
      case NONE ->
          switch (unsaved) {
            case CAUSE_SIGNAL_UNANSWERED -> Optional.of(unanswered(spec.getCheckpointSignal()));
            case CAUSE_SIGNAL_UNDECLARED -> Optional.of(UNDECLARED);
            default -> Optional.empty();
          };
    };
  }

  static String unanswered(String signal) {
    return "the job did not save on its checkpoint signal. Handle "
        + signal
        + " in the process that saves, and write that process's ID to $SQUALL_SAVER.";
  }

  public static final String TOO_MANY_CASES =
      "they have more unfinished files than a save can name";

  static String unreadReports(String why) {
    return "a checkpoint was not saved, as the job's reports could not be read: " + why + ".";
  }

  static String dropped(String why) {
    return "checkpoints of this attempt are dropped from here on: " + why + ".";
  }
}

package squall.api;

/** What servers accept. Past a limit a call is refused, and the refusal names it. */
public final class Limits {
  /** The version of the Work stream's rules. */
  public static final int WORK_PROTOCOL = 3;

  /** Servers refuse the workers of releases before 0.5.0 that speak less than this. */
  public static final int OLDEST_WORK_PROTOCOL = 3;

  public static final int REQUEST_BYTES = 8 << 20;

  /** Servers keep replies under this by paging. */
  public static final int REPLY_BYTES = 32 << 20;

  /** Pages and the leases of one call stay under this, which is a stock gRPC client's limit. */
  public static final int PAGE_BYTES = 4 << 20;

  public static final int JOBS_IN_SUBMISSION = 10_000;
  public static final int JOBS_IN_SWEEP = 100_000_000;

  /** One job's command, environment, scripts and other settings together. */
  public static final int JOB_BYTES = 256 << 10;

  public static final int ROW_BYTES = 64 << 10;

  /** Different combinations of slots, memory and priority in the rows of one sweep. */
  public static final int ROW_COMBINATIONS = 10_000;

  /** The same, if the sweep has estimates or `max_running`. */
  public static final int ROW_COMBINATIONS_WITH_ORDER_OR_CAP = 1_024;

  /** Rows are staged in multiples of this. */
  public static final int ROWS_IN_PAGE = 64;

  /** A key, or the name of a queue, job, worker or label, in UTF-8. */
  public static final int NAME_BYTES = 256;

  /** Why a failure is waived. */
  public static final int REASON_BYTES = 1 << 10;

  /** The jobs and sweeps that the jobs of one submission wait for, added up. */
  public static final int DEPENDENCIES = 20_000;

  public static final int FILES_BYTES = 1 << 20;
  public static final int CHECKPOINT_BYTES = 1 << 20;

  /** A checkpoint in the store. */
  public static final long STORED_CHECKPOINT_BYTES = 64L << 30;

  /** One object, which is S3's limit, and so all the files of one input or of one result. */
  public static final long STORED_BYTES = 5L << 40;

  /** The files of one input or of one result. */
  public static final int STORED_FILES = 100_000;

  /** A serialized FileSet's own `files`. More go in a list in the store. */
  public static final int LISTED_FILES_BYTES = 4 << 10;

  /** The test cases that a result holds itself, serialized. */
  public static final int LISTED_CASES_BYTES = 8 << 10;

  /** What a worker of 0.5.0 says that a failed run asks of later ones, serialized. */
  public static final int FAILED_CASES_BYTES = 2 << 10;

  /** What one report may add to the cases that a job owes, serialized. */
  public static final int OWED_REPORT_BYTES = 64 << 10;

  /** What a checkpoint can say of the cases that its job owes, serialized. */
  public static final int SAVED_CASES_BYTES = 768 << 10;

  /** All that one job owes, serialized. That is about 20,000 failed cases. */
  public static final int OWED_CASES_BYTES = 2 << 20;

  /** All of one job's test cases, serialized. */
  public static final int STORED_CASES_BYTES = 16 << 20;

  /** A job's inputs, and likewise its globs of outputs. */
  public static final int INPUTS = 64;

  public static final int OBJECTS_IN_CALL = 1_000;
  public static final int OBJECT_READ_BYTES = 1 << 20;

  public static final int OUTPUT_BYTES = 64 << 10;
  public static final int RESULT_DATA_BYTES = 16 << 10;

  /** Objects and lists in a result's data, one inside another. */
  public static final int RESULT_DATA_DEPTH = 32;

  /** Any duration. A century leaves room to add it to any clock. */
  public static final int DURATION_DAYS = 36_500;

  /** Between a job's checkpoint signal and its save, unless it asks for another time. */
  public static final int DEFAULT_SAVE_TIME_MS = 8_000;

  public static final int SAVE_TIME_MS = 3_600_000;

  public static final int SLOTS = 65_536;

  /** Kinds of counted things that one worker has, or one job uses. */
  public static final int RESOURCES = 64;

  /** IDs in one read, leases in one renewal, and jobs in one page. */
  public static final int ITEMS_IN_CALL = 100_000;

  /** As the key of a failed setup: the machine takes no job that has a setup. */
  public static final String ANY_SETUP = "*";

  /** How many killed programs a result names, and the size of a name. */
  public static final int KILLED_PROCESSES = 8;

  public static final int PROCESS_NAME_BYTES = 64;

  public static final int TEAMS = 1_000;

  /** Usage is kept by the hour for so long, and by the day for {@link #USAGE_DAYS}. */
  public static final int USAGE_HOURS = 7 * 24;

  public static final int USAGE_DAYS = 400;
  public static final int USAGE_ROWS = 10_000;

  /** By one machine. One that fails everything takes some jobs of each. */
  public static final int BARRED_SWEEPS = 4;

  /** Of a visit's output in one reply, and of its input in one call. */
  public static final int PIECE_BYTES = 32 << 10;

  /** The commands and files that users may have open on one worker. */
  public static final int VISITS = 8;

  private Limits() {}

  /** How long a job has to save, once it is asked to. */
  public static int saveTimeMs(JobSpec spec) {
    return spec.getSaveTimeMs() == 0 ? DEFAULT_SAVE_TIME_MS : spec.getSaveTimeMs();
  }
}

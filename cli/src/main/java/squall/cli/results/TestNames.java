package squall.cli.results;

import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import squall.api.Ids;
import squall.api.Job;
import squall.cli.output.JobText;
import squall.cli.output.Text;

/**
 * Names jobs for a JUnit report. A name is free of IDs and of a row's place in its file, so that a
 * CI server can follow a test from run to run. None is given twice, since a CI server shows only
 * one test of a name, and it might be the one that passed.
 */
final class TestNames {
  /**
   * About 60 MB, and more tests than a CI server reads. Past this many, a name is made unique by
   * its job's ID.
   */
  private static final int NAMES_REMEMBERED = 1_000_000;

  private static final int SWEEPS_REMEMBERED = 1_000;
  private static final int COMMAND_CHARS = 200;

  private final UnaryOperator<String> commandOfSweep;
  private final Map<String, String> commands = new HashMap<>();
  private final Map<Long, Integer> usesByHash = new HashMap<>();

  /** JUnit's `classname` and `name`. */
  record Name(String group, String test) {}

  /** Takes the way to a sweep's command, with its placeholders, from its ID. */
  TestNames(UnaryOperator<String> commandOfSweep) {
    this.commandOfSweep = commandOfSweep;
  }

  Name next(Job job) {
    String group = job.getSpec().getName().isEmpty() ? unnamedGroup(job) : job.getSpec().getName();
    String test = test(job);
    if (usesByHash.size() >= NAMES_REMEMBERED) {
      return new Name(group, test + " (" + job.getId() + ")");
    }
    // A numbered name is a name too, which another test may have as its own.
    for (int uses; (uses = use(group, test)) > 1; ) {
      test += " (" + uses + ")";
    }
    return new Name(group, test);
  }

  private int use(String group, String test) {
    long hash = Hashing.murmur3_128().hashUnencodedChars(group + '\0' + test).asLong();
    return usesByHash.merge(hash, 1, Integer::sum);
  }

  private String unnamedGroup(Job job) {
    if (!job.hasIndex()) {
      return JobText.queue(job.getSpec());
    }
    if (commands.size() == SWEEPS_REMEMBERED) {
      commands.clear();
    }
    String sweep = Ids.sweepOf(job.getId());
    return commands.computeIfAbsent(
        sweep, id -> Text.clip(commandOfSweep.apply(id), COMMAND_CHARS));
  }

  private static String test(Job job) {
    if (job.getParamsCount() > 0) {
      return JobText.pairs(job.getParamsMap());
    }
    return job.hasIndex()
        ? "[" + job.getIndex() + "]"
        : Text.clip(Text.shell(job.getSpec().getCommandList()), COMMAND_CHARS);
  }
}

package squall.rig.fill;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import squall.api.JobSpec;
import squall.api.SubmitRequest;

/**
 * What a test campaign's jobs say. All of it follows from a job's serial number, so any answer can
 * be checked without keeping what was sent.
 */
final class Texts {
  static final int JOBS_IN_SUBMISSION = 20;
  static final int QUEUES = 100;

  private static final int SEED_ARGUMENT = 2;
  private static final String SEED = "--seed=";
  private static final int SUBMISSIONS_IN_BUILD = 5_000;
  private static final List<String> WORDS =
      List.of(
          ("auth cache clock codec commit cursor decode driver export filter index journal kernel"
                  + " layout loader merge mount parser planner quota reader render replay resume"
                  + " router schema socket stream timer upload vector writer")
              .split(" ", -1));

  private Texts() {}

  /** Twenty tests of one suite and build. The first queue gets a seventh of all submissions. */
  static SubmitRequest submission(long number) {
    String queue = queue(number);
    SubmitRequest.Builder request = SubmitRequest.newBuilder().setKey("fill-" + number);
    for (int i = 0; i < JOBS_IN_SUBMISSION; i++) {
      List<String> command = command(number * JOBS_IN_SUBMISSION + i);
      request.addJobs(JobSpec.newBuilder().setQueue(queue).addAllCommand(command));
    }
    return request.build();
  }

  /** Close to Zipf's law with an exponent of 1. */
  static String queue(long submission) {
    return "team-" + (int) Math.pow(QUEUES + 1, random(~submission).nextDouble());
  }

  static List<String> command(long serial) {
    long submission = serial / JOBS_IN_SUBMISSION;
    SplittableRandom suite = random(~submission).split();
    SplittableRandom own = random(serial);
    String file = "tests/" + word(suite) + "/test_" + word(suite) + ".py";
    int build = random(submission / SUBMISSIONS_IN_BUILD).nextInt();
    List<String> command = new ArrayList<>(4);
    command.add("pytest");
    command.add(file + "::test_" + word(own) + "[" + own.nextInt(1000) + "]");
    command.add(SEED + Integer.toUnsignedString(HashCommon.mix((int) serial)));
    command.add("--build=" + HexFormat.of().toHexDigits(build));
    return command;
  }

  /** The serial number of the job with exactly this command, if there could be one. */
  static OptionalLong serialOf(List<String> command) {
    try {
      int seed = Integer.parseUnsignedInt(command.get(SEED_ARGUMENT).substring(SEED.length()));
      long serial = Integer.toUnsignedLong(HashCommon.invMix(seed));
      return command(serial).equals(command) ? OptionalLong.of(serial) : OptionalLong.empty();
    } catch (IndexOutOfBoundsException | NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  static String output(long serial) {
    SplittableRandom own = random(serial).split();
    return (1 + own.nextInt(40)) + " passed in " + own.nextInt(2400) + "." + own.nextInt(10) + "s";
  }

  private static String word(SplittableRandom random) {
    return WORDS.get(random.nextInt(WORDS.size()));
  }

  private static SplittableRandom random(long number) {
    return new SplittableRandom(HashCommon.murmurHash3(number));
  }
}

package squall.replication.directory;

/** Why a change of the directory is not made. */
final class Refusal extends Exception {
  Refusal(String reason) {
    super(reason, null, false, false);
  }

  static void require(boolean condition, String otherwise) throws Refusal {
    if (!condition) {
      throw new Refusal(otherwise);
    }
  }
}

package squall.api;

import java.util.function.Predicate;

/** What a text holds that could make a job pass without having tested. */
public sealed interface TextFault {
  /** A file's path, or what messages call the text. */
  String where();

  /** For the user. It follows {@link #where}, and has a remedy. */
  String problem();

  /** The same for all faults that harm the same jobs. */
  String kind();

  /**
   * Whether a job would suffer from it.
   *
   * @param array its sweep's indexes if that is an array, and otherwise empty
   * @param isGiven whether it has a variable
   */
  boolean harms(String array, Predicate<String> isGiven);

  /** It harms any job. */
  record Certain(String where, String problem) implements TextFault {
    @Override
    public String kind() {
      return "";
    }

    @Override
    public boolean harms(String array, Predicate<String> isGiven) {
      return true;
    }
  }

  /** A directive that asks for an array, which a sweep of just those indexes obeys. */
  record UnlessArray(String where, String problem, String indexes) implements TextFault {
    @Override
    public String kind() {
      return "#" + indexes;
    }

    @Override
    public boolean harms(String array, Predicate<String> isGiven) {
      return !indexes.equals(array);
    }
  }

  /** Another scheduler's variable, which the job may have been given. */
  record UnlessSet(String where, String problem, String variable) implements TextFault {
    @Override
    public String kind() {
      return variable;
    }

    @Override
    public boolean harms(String array, Predicate<String> isGiven) {
      return !isGiven.test(variable);
    }
  }
}

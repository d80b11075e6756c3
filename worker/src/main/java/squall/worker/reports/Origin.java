package squall.worker.reports;

/**
 * What a reader knows of a case beside its name.
 *
 * @param suites those around it that its name does not tell, or ""
 * @param plans if a number stands for its name or a parent's: how many cases each was one of
 * @param hidesCases it is a stand-in that may have failed in place of cases, not only after them
 */
public record Origin(Kind kind, String suites, String plans, boolean hidesCases) {
  /** In {@code plans}, where no plan had come yet. */
  static final String NO_PLAN = "?";

  static final Origin LOCAL = of(Kind.LOCAL);

  /** How far a name reaches. */
  public enum Kind {
    /** It has its class, so it is the same case in any report, unless it has a namesake. */
    QUALIFIED,
    /** It means something only in its suites and its report. */
    LOCAL,
    /** A stand-in for cases that did not run, which may be anywhere in its scope. */
    BEFORE_OTHERS,
    /** The same, for cases that did run. */
    AFTER_OTHERS
  }

  Origin(Kind kind, String suites, String plans) {
    this(kind, suites, plans, kind == Kind.BEFORE_OTHERS);
  }

  Origin hidingCases() {
    return new Origin(kind, suites, plans, true);
  }

  static Origin of(Kind kind) {
    return new Origin(kind, "", "");
  }

  boolean isPlaced() {
    return kind == Kind.QUALIFIED || kind == Kind.LOCAL;
  }
}

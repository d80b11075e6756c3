package squall.api;

/** The release that this build belongs to. */
public final class Release {
  /** A test keeps it equal to the version in pom.xml. */
  public static final String VERSION = "0.6.0";

  /**
   * As in {@link ClusterStatus#getApiLevel}. Raise it too in any release whose jobs or sweeps gain
   * a field. An older command leaves that out of its exports, which must then delete nothing.
   */
  public static final int API_LEVEL = 5;

  private Release() {}
}

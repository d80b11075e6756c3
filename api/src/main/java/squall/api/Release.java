package squall.api;

/** The release that this build belongs to. */
public final class Release {
  /** A test keeps it equal to the version in pom.xml. */
  public static final String VERSION = "0.5.0";

  /** As in {@link ClusterStatus#getApiLevel}. */
  public static final int API_LEVEL = 4;

  private Release() {}
}

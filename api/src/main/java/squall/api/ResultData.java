package squall.api;

import java.math.BigInteger;

/** The numbers in a result's data are doubles, so an integer too wide for one is kept as text. */
public final class ResultData {
  /** Up to 2^53, a double holds every integer. */
  private static final BigInteger WIDEST = BigInteger.ONE.shiftLeft(53);

  private ResultData() {}

  public static boolean isKeptAsText(BigInteger number) {
    return number.abs().compareTo(WIDEST) > 0;
  }
}

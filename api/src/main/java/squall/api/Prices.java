package squall.api;

/**
 * What machines cost, in whatever currency the user has in mind. Replicas must agree on every sum,
 * so a slot's price is a whole number: millionths for an hour.
 */
public final class Prices {
  /** For an hour of one machine. */
  public static final double HIGHEST = 1_000_000;

  private static final double MILLION = 1e6;
  private static final double HOUR_MS = 3_600_000;

  private Prices() {}

  /** Throws IllegalArgumentException, with a message for the user, unless it is a price. */
  public static double checked(double price) {
    if (!(price >= 0 && price <= HIGHEST)) {
      throw new IllegalArgumentException(
          "A price is what one machine costs for an hour, from 0 to 1000000, and not "
              + price
              + ".");
    }
    return price;
  }

  /** The price of each of a machine's slots. */
  public static long ofSlot(Hello machine) {
    return Math.round(machine.getPrice() * MILLION / machine.getSlots());
  }

  /** What slots cost for an hour, from the sum of their prices. */
  public static double hourly(long slotPrices) {
    return slotPrices / MILLION;
  }

  /** From slots' prices times milliseconds. */
  public static double cost(double slotPriceMs) {
    return slotPriceMs / MILLION / HOUR_MS;
  }
}

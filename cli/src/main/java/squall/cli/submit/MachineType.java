package squall.cli.submit;

import com.google.common.base.Splitter;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import squall.api.Limits;
import squall.api.Prices;
import squall.api.Sizes;
import squall.cli.CliException;
import squall.cli.select.Pairs;

/**
 * What --machine describes.
 *
 * @param memoryMib 0 means enough for any job
 */
record MachineType(int slots, int memoryMib, OptionalDouble price, Map<String, Integer> resources) {
  private static final String EXAMPLE = "slots=16,memory=32G,price=0.31";

  /** Any other key must be a counted thing that the jobs use. */
  static MachineType parse(String text, Map<String, Integer> used) {
    Map<String, String> given =
        new TreeMap<>(Pairs.parse("--machine", Splitter.on(',').trimResults().splitToList(text)));
    String slots = given.remove("slots");
    String memory = given.remove("memory");
    String price = given.remove("price");
    Map<String, Integer> resources = new TreeMap<>();
    given.forEach(
        (name, count) -> {
          if (!used.containsKey(name)) {
            throw CliException.usage(
                "--machine has no '%s'. It takes slots, memory, price and what the jobs --use, as"
                    + " in %s.",
                name, EXAMPLE);
          }
          resources.put(name, count(name, count));
        });
    if (slots == null) {
      throw CliException.usage("--machine needs its slots, as in %s.", EXAMPLE);
    }
    if (price != null && !price.matches("\\d+(\\.\\d*)?|\\.\\d+")) {
      throw CliException.usage(
          "--machine price=%s: give a plain number, as in %s.", price, EXAMPLE);
    }
    return new MachineType(
        count("slots", slots),
        memory == null ? 0 : Sizes.mebibytes(memory),
        price == null
            ? OptionalDouble.empty()
            : OptionalDouble.of(Prices.checked(Double.parseDouble(price))),
        resources);
  }

  /** How many such jobs an empty one runs at once. */
  int room(int jobSlots, int jobMemoryMib, Map<String, Integer> use) {
    int room = slots / jobSlots;
    if (memoryMib > 0 && jobMemoryMib > 0) {
      room = Math.min(room, memoryMib / jobMemoryMib);
    }
    for (var thing : use.entrySet()) {
      room = Math.min(room, resources.getOrDefault(thing.getKey(), 0) / thing.getValue());
    }
    return room;
  }

  private static int count(String name, String text) {
    if (!text.matches("0*[1-9]\\d{0,8}") || Integer.parseInt(text) > Limits.SLOTS) {
      throw CliException.usage(
          "--machine %s=%s: give a whole number from 1 to %,d.", name, text, Limits.SLOTS);
    }
    return Integer.parseInt(text);
  }
}

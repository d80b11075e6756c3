package squall.api;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A setting that decides where a job waits, and that a sweep may take from a column. Clients,
 * servers and partitions all read cells by these rules, so a rule may only ever accept more.
 */
public enum RowSetting {
  SLOTS,
  MEMORY,
  PRIORITY;

  public static final List<RowSetting> ALL = List.of(values());

  private static final Pattern WHOLE = Pattern.compile("[-+]?[0-9]{1,10}");

  public static boolean anyIn(SweepOptionsOrBuilder options) {
    return !options.getSlotsColumn().isEmpty()
        || !options.getMemoryColumn().isEmpty()
        || !options.getPriorityColumn().isEmpty();
  }

  /**
   * Gives a job the settings in its row, whose cells have been checked. A blank changes nothing.
   */
  public static JobSpec.Builder applyAll(
      JobSpec.Builder job,
      SweepOptionsOrBuilder options,
      Function<RowSetting, @Nullable String> cells) {
    for (RowSetting setting : ALL) {
      String cell = setting.column(options).isEmpty() ? null : cells.apply(setting);
      if (cell != null && !cell.isBlank()) {
        int value = setting.parse(cell);
        switch (setting) {
          case SLOTS -> job.setSlots(value);
          case MEMORY -> job.setMemoryMib(value);
          case PRIORITY -> job.setPriority(value);
        }
      }
    }
    return job;
  }

  /** A row's cells for all settings as one text, which is equal for rows that mean the same. */
  public static String combination(Function<RowSetting, String> standardCells) {
    return String.join(
        ",",
        standardCells.apply(SLOTS),
        standardCells.apply(MEMORY),
        standardCells.apply(PRIORITY));
  }

  /** Its cell in such a text. */
  public String cellIn(String combination) {
    return Arrays.asList(combination.split(",", -1)).get(ALL.indexOf(this));
  }

  /** Such as "slots". */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Empty if the sweep has none for it. */
  public String column(SweepOptionsOrBuilder options) {
    return switch (this) {
      case SLOTS -> options.getSlotsColumn();
      case MEMORY -> options.getMemoryColumn();
      case PRIORITY -> options.getPriorityColumn();
    };
  }

  /** A cell in its one standard form, or IllegalArgumentException with a message for the user. */
  public String standard(String cell) {
    return cell.isBlank() ? "" : parse(cell) + (this == MEMORY ? "M" : "");
  }

  /** A cell that is not blank, or IllegalArgumentException with a message for the user. */
  public int parse(String cell) {
    return switch (this) {
      case SLOTS -> whole(cell, 1, Limits.SLOTS);
      case MEMORY -> Sizes.mebibytes(cell);
      case PRIORITY -> whole(cell, Integer.MIN_VALUE, Integer.MAX_VALUE);
    };
  }

  private static int whole(String cell, int least, int most) {
    long number =
        WHOLE.matcher(cell.strip()).matches() ? Long.parseLong(cell.strip()) : Long.MAX_VALUE;
    if (number < least || number > most) {
      throw new IllegalArgumentException(
          "'%s' is not a whole number from %d to %d.".formatted(cell, least, most));
    }
    return (int) number;
  }
}

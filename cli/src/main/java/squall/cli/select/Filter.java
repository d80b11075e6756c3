package squall.cli.select;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.api.Columns;
import squall.api.Selector;
import squall.cli.CliException;
import squall.core.model.IndexRanges;

/** The options that narrow every command that reads or acts. */
public final class Filter {
  private static final Pattern UNEQUAL = Pattern.compile("([^=]+)!=(.*)", Pattern.DOTALL);

  @Option(
      names = "--where",
      paramLabel = "K=V",
      order = 800,
      description =
          "Only jobs with this parameter, tag, name or state, or with K!=V the others. Repeat it,"
              + " and all must hold.")
  private List<String> where = new ArrayList<>();

  @Option(
      names = "--state",
      paramLabel = "STATE,STATE",
      order = 801,
      description =
          "Only jobs that are queued, running, succeeded, failed, cancelled, held, flaky, skipped,"
              + " waived, finally_failed or in_doubt.")
  private @Nullable String state;

  @Option(
      names = "--indexes",
      paramLabel = "RANGE",
      order = 802,
      description = "Only these jobs of a sweep, such as 1-100 or 1,5,9. SWEEP:1-100 is the same.")
  private @Nullable String indexes;

  /** The jobs of {@code id}, or of every job if it is empty, that pass this filter. */
  public Selector apply(String id) {
    if ("".equals(indexes) || "".equals(state)) {
      throw CliException.usage("--indexes or --state is empty. Is a shell variable unset?");
    }
    Selector.Builder selector =
        Selector.newBuilder().setId(id).setIndexes(Strings.nullToEmpty(indexes));
    if (id.matches("[^:]+:[0-9]+[-,].*")) {
      if (indexes != null) {
        throw CliException.usage("'%s' already names indexes. Leave out --indexes.", id);
      }
      int colon = id.indexOf(':');
      selector.setId(id.substring(0, colon)).setIndexes(id.substring(colon + 1));
    }
    IndexRanges.checkCommas(selector.getIndexes());
    List<String> conditions = new ArrayList<>();
    for (String condition : where.stream().map(Filter::lowerKey).toList()) {
      Matcher not = UNEQUAL.matcher(condition);
      if (not.matches()) {
        selector.addWhereNotBuilder().setKey(not.group(1)).setValue(not.group(2));
      } else {
        conditions.add(condition);
      }
    }
    if (state != null) {
      conditions.add(Selectors.STATE + "=" + state);
    }
    return selector.putAllWhere(Pairs.parse("--where", conditions)).build();
  }

  private static String lowerKey(String pair) {
    int end = Math.max(0, pair.indexOf('='));
    return Columns.fold(pair.substring(0, end)) + pair.substring(end);
  }
}

package squall.cli.compare;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import squall.api.Change;
import squall.api.ChangeCounts;
import squall.api.CompareReply;
import squall.cli.output.JobText;
import squall.cli.output.Text;

/** The first page of a comparison, for people. */
final class ComparisonText {
  static final List<FieldDescriptor> LISTS =
      CompareReply.getDescriptor().getFields().stream()
          .filter(field -> field.isRepeated() && field.getType() == FieldDescriptor.Type.MESSAGE)
          .toList();

  private static final int MESSAGE_WIDTH = 160;

  private ComparisonText() {}

  static String of(CompareReply reply) {
    StringJoiner text = new StringJoiner("\n");
    ChangeCounts counts = reply.getCounts();
    for (FieldDescriptor list : LISTS) {
      int count =
          (Integer) counts.getField(ChangeCounts.getDescriptor().findFieldByName(list.getName()));
      if (count > 0) {
        String title = list.getName().replace('_', ' ');
        text.add(
            Character.toUpperCase(title.charAt(0)) + title.substring(1) + ": " + Text.count(count));
        changes(reply, list).map(ComparisonText::describe).forEach(text::add);
        int more = count - reply.getRepeatedFieldCount(list);
        text.add(more == 0 ? "" : "  and " + Text.count(more) + " more; see --limit or --json\n");
      }
    }
    return text.add(
            "%s: %s, %s waived, %s missing, %s unchanged."
                .formatted(
                    reply.getPassed() ? "Passed" : "Failed",
                    Text.count(counts.getNewFailures(), "new failure"),
                    Text.count(counts.getWaived()),
                    Text.count(counts.getMissing()),
                    Text.count(counts.getUnchanged())))
        + advice(reply);
  }

  static Stream<Change> changes(CompareReply page, FieldDescriptor list) {
    return ((List<?>) page.getField(list)).stream().map(Change.class::cast);
  }

  private static String advice(CompareReply reply) {
    ChangeCounts counts = reply.getCounts();
    boolean noneMatch =
        counts.getUnchanged() + counts.getFixed() + counts.getStillFailing() == 0
            && counts.getMissing() > 0;
    return noneMatch && reply.getMatchCount() > 1
        ? "\nIf one of %s names the build, give the others as --match."
            .formatted(Text.line(String.join(", ", reply.getMatchList())))
        : "";
  }

  private static String describe(Change change) {
    String test = (JobText.pairs(change.getParamsMap()) + " " + change.getName()).strip();
    String line =
        "%s  (%s -> %s, %s)"
            .formatted(
                test.isEmpty() ? "a job" : test, change.getOld(), change.getNew(), change.getJob());
    String message = Text.line(Text.clip(change.getMessage(), MESSAGE_WIDTH));
    return "  " + Text.line(line) + (message.isEmpty() ? "" : "\n      " + message);
  }
}

package squall.server.jobs;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.api.AnnotationsProto;
import com.google.api.HttpRule;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.api.Limits;
import squall.api.SquallProto;

/** Keeps the API's reference equal to the protocol, by writing it from the .proto files. */
class ApiReferenceTest {
  private static final Path PROTOS = Path.of("../api/src/main/protobuf");
  private static final Path GUIDE = Path.of("../docs/api.md");
  private static final Path MESSAGES = Path.of("../docs/api-messages.md");

  private static final List<MethodDescriptor> CALLS =
      SquallProto.getDescriptor().getServices().stream()
          .flatMap(service -> service.getMethods().stream())
          .filter(method -> !method.isClientStreaming())
          .toList();

  @Test
  void theGuideListsEveryCallAndLimit() throws IOException {
    expect(GUIDE, fill(fill(Files.readString(GUIDE), "calls", calls()), "limits", limits()));
  }

  @Test
  void everyMessageOfThoseCallsIsDescribed() throws IOException {
    Set<GenericDescriptor> types = new LinkedHashSet<>();
    for (MethodDescriptor call : CALLS) {
      collect(call.getInputType(), types);
      collect(call.getOutputType(), types);
    }
    String title =
        """
        # The API's messages

        The fields of the calls in [api.md](api.md), by their names in JSON. This page is generated from the `.proto` files.
        """;
    expect(MESSAGES, types.stream().map(ApiReferenceTest::section).collect(joining("", title, "")));
  }

  private static void expect(Path page, String text) throws IOException {
    if ("apply".equals(System.getProperty("format"))) {
      Files.writeString(page, text);
    }
    assertThat(Files.readString(page))
        .as("To bring it up to date: ./squall selftest -Dtest=ApiReferenceTest -Dformat=apply")
        .isEqualTo(text);
  }

  private static String fill(String page, String marker, String text) {
    String open = "<!-- " + marker + " -->\n";
    return page.substring(0, page.indexOf(open) + open.length())
        + text
        + page.substring(page.indexOf("<!-- /" + marker + " -->"));
  }

  private static String calls() {
    StringBuilder table =
        new StringBuilder(
            "| gRPC | HTTP | Request | Reply | What it does |\n|---|---|---|---|---|\n");
    for (MethodDescriptor call : CALLS) {
      HttpRule http = call.getOptions().getExtension(AnnotationsProto.http);
      table.append(
          row(
              "`" + call.getService().getName() + "." + call.getName() + "`",
              "`" + (http.hasGet() ? "GET " + http.getGet() : "POST " + http.getPost()) + "`",
              link(call.getInputType(), MESSAGES.getFileName().toString()),
              link(call.getOutputType(), MESSAGES.getFileName().toString()),
              comment(call, "", "rpc " + call.getName() + "\\(")));
    }
    return table.toString();
  }

  private static String limits() {
    return "| What | At most |\n|---|---|\n"
        + row("A request", bytes(Limits.REQUEST_BYTES))
        + row("A reply; `GetJobs` is refused if its jobs take more", bytes(Limits.REPLY_BYTES))
        + row("Jobs in one `Submit`", number(Limits.JOBS_IN_SUBMISSION))
        + row("Jobs in a sweep", number(Limits.JOBS_IN_SWEEP))
        + row("A job's command and settings", bytes(Limits.JOB_BYTES))
        + row("A row", bytes(Limits.ROW_BYTES))
        + row("A key, name, queue, label or tag", number(Limits.NAME_BYTES) + " bytes")
        + row("A waiver's reason", bytes(Limits.REASON_BYTES))
        + row("Dependencies in one submission", number(Limits.DEPENDENCIES))
        + row("The files of a submission", bytes(Limits.FILES_BYTES))
        + row(
            "A checkpoint",
            bytes(Limits.CHECKPOINT_BYTES) + ", or 64 GiB [in the store](files.md#checkpoints)")
        + row("A result's output", bytes(Limits.OUTPUT_BYTES))
        + row("A result's data", bytes(Limits.RESULT_DATA_BYTES))
        + row(
            "Levels of objects and lists in that data, whose numbers must be finite",
            number(Limits.RESULT_DATA_DEPTH))
        + row("A time limit, also in a column", number(Limits.DURATION_DAYS) + " days")
        + row("A job's slots", number(Limits.SLOTS))
        + row("IDs in a read, leases in a renewal, jobs in a page", number(Limits.ITEMS_IN_CALL));
  }

  private static void collect(Descriptor message, Set<GenericDescriptor> types) {
    if (!isOurs(message) || (!message.getOptions().getMapEntry() && !types.add(message))) {
      return;
    }
    for (FieldDescriptor field : message.getFields()) {
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        collect(field.getMessageType(), types);
      } else if (field.getType() == FieldDescriptor.Type.ENUM) {
        types.add(field.getEnumType());
      }
    }
  }

  private static String section(GenericDescriptor type) {
    String start = "(?:message|enum) " + type.getName() + " \\{";
    String about = comment(type, "", start);
    Stream<String> rows =
        type instanceof Descriptor message
            ? message.getFields().stream()
                .map(
                    f ->
                        row(
                            "`" + f.getJsonName() + "`",
                            type(f),
                            comment(f, start, "[\\w<>,. ]+ " + f.getName() + " =")))
            : ((EnumDescriptor) type)
                .getValues().stream()
                    .map(
                        v ->
                            row(
                                "`" + v.getName() + "`",
                                "",
                                comment(v, start, v.getName() + " =")));
    String table = rows.collect(joining());
    return "\n## "
        + type.getName()
        + (about.isEmpty() ? "\n\n" : "\n\n" + about + "\n\n")
        + (table.isEmpty()
            ? "It has no fields.\n"
            : "| Name | Type | Meaning |\n|---|---|---|\n" + table);
  }

  private static String type(FieldDescriptor field) {
    if (field.isMapField()) {
      return "map of " + type(field.getMessageType().findFieldByName("value"));
    }
    String one =
        switch (field.getJavaType()) {
          case MESSAGE ->
              isOurs(field.getMessageType()) ? link(field.getMessageType(), "") : "object";
          case ENUM -> link(field.getEnumType(), "");
          default -> field.getType().name().toLowerCase(Locale.ROOT);
        };
    return field.isRepeated() ? "list of " + one : one;
  }

  /** Descriptors keep no comments, so this finds the one above a declaration in the source. */
  private static String comment(GenericDescriptor item, String after, String declaration) {
    String pattern = after + "(?s:.*?)((?:^ *//.*\n)*)^ *" + declaration;
    try {
      String source = Files.readString(PROTOS.resolve(item.getFile().getName()));
      Matcher found = Pattern.compile(pattern, Pattern.MULTILINE).matcher(source);
      assertThat(found.find()).as(item.getFullName()).isTrue();
      return found.group(1).lines().map(line -> line.strip().substring(3)).collect(joining(" "));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isOurs(Descriptor message) {
    return message.getFullName().startsWith("squall.");
  }

  private static String link(GenericDescriptor type, String page) {
    return "[%s](%s#%s)".formatted(type.getName(), page, type.getName().toLowerCase(Locale.ROOT));
  }

  private static String row(String... cells) {
    return "| " + String.join(" | ", cells) + " |\n";
  }

  private static String bytes(int bytes) {
    return bytes >= 1 << 20 ? (bytes >> 20) + " MiB" : (bytes >> 10) + " KiB";
  }

  private static String number(int number) {
    return String.format(Locale.ROOT, "%,d", number);
  }
}

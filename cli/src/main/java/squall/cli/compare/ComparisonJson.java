package squall.cli.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.FileBackedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import squall.api.CompareReply;
import squall.cli.output.ProtoJson;

/** Joins a comparison's pages into one JSON object. Long lists wait in temporary files. */
final class ComparisonJson {
  private static final int BYTES_IN_MEMORY = 8 << 20;

  private ComparisonJson() {}

  /** It writes nothing unless every page comes. */
  static void write(CompareReply first, Function<String, CompareReply> pages, OutputStream out)
      throws IOException {
    Map<FieldDescriptor, FileBackedOutputStream> lists = new LinkedHashMap<>();
    ComparisonText.LISTS.forEach(
        list -> lists.put(list, new FileBackedOutputStream(BYTES_IN_MEMORY)));
    try {
      add(first, "", lists);
      for (CompareReply page = first; !page.getNextPageToken().isEmpty(); ) {
        page = pages.apply(page.getNextPageToken());
        add(page, ",", lists);
      }
      String[] match = first.getMatchList().toArray(String[]::new);
      out.write(
          "{\"passed\":%b,\"counts\":%s,\"byCase\":%b,\"match\":%s"
              .formatted(
                  first.getPassed(),
                  ProtoJson.toString(first.getCounts()),
                  first.getByCase(),
                  ProtoJson.toString(json -> json.writeArray(match, 0, match.length)))
              .getBytes(UTF_8));
      for (var list : lists.entrySet()) {
        out.write((",\"" + list.getKey().getJsonName() + "\":[").getBytes(UTF_8));
        list.getValue().asByteSource().copyTo(out);
        out.write(']');
      }
      out.write("}\n".getBytes(UTF_8));
      out.flush();
    } finally {
      for (FileBackedOutputStream list : lists.values()) {
        list.reset();
      }
    }
  }

  private static void add(
      CompareReply page, String lead, Map<FieldDescriptor, FileBackedOutputStream> lists)
      throws IOException {
    for (var list : lists.entrySet()) {
      StringJoiner changes = new StringJoiner(",", lead, "").setEmptyValue("");
      ComparisonText.changes(page, list.getKey()).map(ProtoJson::toString).forEach(changes::add);
      list.getValue().write(changes.toString().getBytes(UTF_8));
    }
  }
}

package squall.server.jobs.submit;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.JobSpec;

/** The command at the start of a caller's serialized job: as a serialized row, and as words. */
record CommandRow(ByteString bytes, List<String> words) {
  /**
   * Null unless the job is a command, written just as protobuf's Java library would, and then those
   * settings. Any other is left to protobuf's own parser.
   */
  static @Nullable CommandRow before(ByteString settings, ByteString job) {
    if (!job.endsWith(settings)) {
      return null;
    }
    ByteString row = job.substring(0, job.size() - settings.size());
    CodedInputStream in = row.newCodedInput();
    in.enableAliasing(true);
    List<String> words = new ArrayList<>(4);
    int usualSize = 0;
    try {
      while (in.readTag() == JobParts.COMMAND) {
        ByteString word = in.readBytes();
        if (!word.isValidUtf8()) {
          return null;
        }
        words.add(word.toStringUtf8());
        usualSize += CodedOutputStream.computeBytesSize(JobSpec.COMMAND_FIELD_NUMBER, word);
      }
    } catch (IOException _) {
      return null;
    }
    return usualSize == row.size() ? new CommandRow(row, words) : null;
  }
}

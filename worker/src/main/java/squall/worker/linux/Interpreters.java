package squall.worker.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Says what is missing when the kernel finds "no such file" for a program that is there. */
final class Interpreters {
  /** As much as the kernel reads. */
  private static final int HEAD_BYTES = 256;

  private static final Pattern FIRST_LINE = Pattern.compile("#![ \t]*([^ \t\n]+)");

  private Interpreters() {}

  static String explainMissing(Path program, String where) {
    Matcher line = FIRST_LINE.matcher(head(program));
    if (!line.lookingAt()) {
      return where + " lacks the loader that it was linked for. 'file' shows which that is";
    }
    return line.group(1).endsWith("\r")
        ? "its #! line has a Windows line end (CRLF). Convert the file with dos2unix"
        : where + " lacks its interpreter, " + line.group(1);
  }

  private static String head(Path program) {
    try (InputStream file = Files.newInputStream(program)) {
      return new String(file.readNBytes(HEAD_BYTES), UTF_8);
    } catch (IOException _) {
      return "";
    }
  }
}
